# Cluster metrics vanish while the first etcd endpoint is down

**Found by** an independent model-run test of the control plane.

**Symptom.** Every scrape had only `cluster_status_available 0`, so no alert on the cluster could fire.

**Cause.** Each scrape makes a client with a timeout of 1 s, which the connection to the dead host used up. Any
command with a short `--timeout` had the same fault.

**Fix.** One attempt of `ControllerClient` tries every endpoint.

**Test.** `EtcdTest.ControllerClientAsksEveryEndpointBeforeItGivesUp`.

**Cost.** A scrape takes 1 s longer for each dead endpoint before the first live one. A command can overrun
`--timeout` by as much.
