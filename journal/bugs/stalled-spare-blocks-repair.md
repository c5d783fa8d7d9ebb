# An unreachable or restarting spare blocks a repair

**Found by** an independent model-run test of the control plane.

**Symptom.** Three partitions had two replicas after 75 s, although a substitute could have completed them.

**Cause.** A stalled node was excluded only if another spare existed. Each restart was a new node, with a new timeout.

**Fix.** A substitute counts as an alternative to a node without replicas. The fourth process at one address that is
to receive replicas is excluded, unless one of them got all.

**Test.** `ControlPlaneTest.SubstituteReplacesASpareThatGetsNoState` and
`SubstituteReplacesASpareThatKeepsRestarting`. The original script passes on real processes.

**Cost.** None known.
