# A leftover node makes the controller adopt a dead cluster

**Found by** an independent model-run test of the control plane.

**Symptom.** After a failover or the loss of etcd's disk, the controller stored an earlier cluster's description, and
all traffic stopped.

**Cause.** It adopted any document while no node of the stored cluster had reported, and the adopted node then blocked
the way back.

**Fix.** `SpecRecovery` compares clusters by the quorums of their partitions, and by which was restored from which.
The choice can be reversed.

**What failed.** In simulator seed 200000000 the real store nodes were paused beyond that timeout, and restarted
instances joined the dead cluster for good. Nodes now join only a cluster that has a quorum or is starting.

**Test.** `ControlPlaneTest.ForeignStoreThatReportsFirstDoesNotReplaceTheCluster`. The original script passes on real
processes.

**Cost.** With an empty etcd and a lost partition, or an etcd of an unrelated cluster, the controller answers only
after `--restart-timeout`.
