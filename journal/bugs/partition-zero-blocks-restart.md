# No group restarts while partition 0 lacks its disks

**Found by** an independent model-run test of durability.

**Symptom.** After a power cut two hosts of partition 0 stayed down. No other partition restarted, although all their disks were back.

**Cause.** Only the disks of partition 0 prove that etcd has the newest description. A restart is a new revision, which could hide a newer one, and it loads an image into the description's chain.

**Fix.** After `--restart-timeout` the other groups restart, with two precautions. The description keeps its revision, so any newer one still replaces it; the groups' disks show their generations.
And a store node restarts a partition only if its image has the description's configuration, so an old chain erases no function's tables.

Comparing etcd's revision with the disks that are back is not enough, because only the first three replica sets keep a copy.

**Test.** `MissingFirstPartitionTest`. Each precaution has a case with an old etcd.

**Cost.** It needs protocol 8. A partition that the cut caught in a reload still waits for partition 0, and so do all changes of the description.
An image has no pause, so an outdated description can restart a saved cluster if no disk that is back has the later one. That is the limit of older copies.
