# One replay removes the proof of every earlier session

**Found by** an independent model-run test of `replay`.

**Symptom.** After a `replay` into a live cluster, sessions that had been proven were only unconfirmed.

**Cause.** The replayer appended its first packets before its edge had read the clock, so they seemed to have waited since the host's boot. The look-up then withheld each proof
that began within that wait, until its end.

**Fix.** The replayer and the benchmark set the edge's time first. A waiting packet leaves only after its stamp, so a wait withholds no name before its report. That also
restores the proofs in existing archives.

**Test.** `cluster_test.test_replay_reports_no_wait_from_before_its_start`, `IdentityLookupTest.WaitInAnEdgeWithholdsNoNameBeforeItsReport`.

**Cost.** None.
