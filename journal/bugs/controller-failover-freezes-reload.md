# A controller's failover in a reload that adds a function freezes changes for 30 s

**Found by** an independent model-run test of the cluster under faults.

**Symptom.** The controller died after it had stored the reload. Its successor refused every change until `--restart-timeout`.

**Cause.** The successor confirmed the spec only with a quorum of every group. The new function's shards start only after that.

**Fix.** The confirmation does not wait for unstarted shards of a pending function. A later spec would be on a quorum of the first
partition, which it still waits for. The reproducer passes.

**Test.** `ChainChangeTest.SuccessorOfTheControllerStartsTheShardsOfAStoredReloadAtOnce`.

**Cost.** None.
