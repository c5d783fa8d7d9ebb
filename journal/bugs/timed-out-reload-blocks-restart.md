# A timed-out reload blocks `restart`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a `reload` that removed a segment had timed out, `restart` waited for a healthy cluster until its timeout.

**Cause.** Only the `reload` process stopped the instances of a removed segment, and such instances make the cluster `degraded`.

**Fix.** `restart` waits for a running reload, and stops them too. Repeating `reload` already did.

**Test.** `restart_test.test_restart_after_a_timed_out_reload_that_removed_a_segment`.

**Cost.** None.
