# A `save` before the collector starts cuts every lease

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restored cluster was saved again before its collector had started. Look-ups of all live leases then
exited with 3.

**Cause.** A partition waits only for a collector that it has had, and only a local cluster's save waited for the
first one.

**Fix.** The save of a restored cluster with public addresses waits too. A flag in the manifest was rejected:
existing sets lack it, and a second stop is likeliest right after an upgrade.

**Test.** `planned_stop_test.test_save_of_a_restored_cluster_waits_for_a_collector`.

**Cost.** A restored NAT that has never had a packet now needs a collector to be saved. Any other NAT always did.
