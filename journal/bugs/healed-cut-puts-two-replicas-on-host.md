# A healed cut of a gateway puts two replicas on one host

**Found by** an independent model-run test of the core.

**Symptom.** Just after the heal, eight partitions got fallback replicas, some on their leader's host. That host's
failure lost them.

**Cause.** A store node's fresh answer was compared with the leader's older report. The node then [replaced the wrong
member](fallback-replica-shares-domain.md).

**Fix.** The leader must still be cut off in a report that is 400 ms later.

**Test.** `ControlPlaneTest.CutOfAnEdgeFromEveryStoreNodeMovesNoReplicaWhenItHeals`. The original script passes on
real processes.

**Cost.** A needed fallback replica comes 0.4 to 0.6 s later.
