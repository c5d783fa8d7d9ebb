# `status` said `healthy` while the only gateway received nothing

**Found by:** an independent model-run test of the status.

**Symptom:** With a cut of the gateway's input, no packet left, and `status` exited with 0.

**Cause:** The gateway reset its stalled connection to the controller, which took that for an exit.

**Fix:** Leaders report whether an edge's datagrams still arrive. If they do, but no partition exchanges packets and no gateway
runs, all partitions count as stopped.

**Test:** `StatusJsonTest.SilentGatewaysAreAnOutageOnlyIfNoneRunsAndNoPacketsArrive`.

**Rerun:** The reproducer passes with the one-way cut.

**Cost:** One flag in each partition's report.
