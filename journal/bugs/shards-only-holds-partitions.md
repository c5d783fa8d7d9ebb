# A rolling restart leaves the partitions on `--shards-only` nodes

**Found by** an independent model-run test of the control plane.

**Symptom.** One mixed set held every group, and three store nodes were idle.

**Cause.** A drain mixed both kinds of node in one set, and no step separated them.

**Fix.** A set exchanges a member of its rarer kind for a spare of the other. While a rack is drained, partitions can
still be on such nodes, because redundancy comes first.

**Test.** `HostPlacementTest.NodesForShardsFormTheirOwnSetAgainAfterEachRackIsDrained`. The original script passes on
real processes.

**Cost.** The state is copied once more after each rack.
