# Nodes need 3.9 s to leave an unplugged etcd member

**Found by** an independent model-run test of the control plane.

**Symptom.** The promise is 3 s.

**Cause.** After 3 s of keepalive probes, the client tried the same member again, for 1 s.

**Fix.** A broken watch selects the next endpoint. One unanswered probe ends a connection, because two left no margin.

**Test.** `EtcdTest.RequestAfterABrokenWatchGoesToTheNextEndpoint`. The original script passes on real processes.

**Cost.** On a lossy link, nodes renew their watches more often. Not measured.
