# An idle partition hid the partial cut of an only gateway

- **Found by:** an independent model-run test of the gateway's fixes.
- **Symptom:** The gateway lost its large packets and forwarded nothing, but `status` did not say `unavailable`.
- **Cause:** A regression of e3937ab. Small answers to probes end an idle partition's edge silence, and an outage required that of every partition.
- **Fix:** While no gateway reaches the controller, each partition with 2 s of edge silence counts as stopped.
- **Test:** `StatusJsonTest.IdlePartitionDoesNotHideTheGatewayCutOfAnother`.
- **Rerun:** The reproducer passes.
- **Cost:** None.
