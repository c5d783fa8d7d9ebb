# After a stale report, a rollback stopped all traffic

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** `reload` of an earlier file exited 0, and every partition waited for an instance.
- **Cause:** A deposed leader's report made the controller load the earlier version with the function names of the
  present layout. The instance then reported that version as loaded, without one of its functions.
- **Fix:** An instance takes the functions of its segment from the bundle, so what it loads depends on the version
  alone. `LoadSegment` has no function names.
- **Test:** `ReloadTest.RollbackPassesAfterAStaleReportNamedItsVersion`.
- **Rerun:** Ten of ten runs pass.
- **Cost:** `LoadSegment` changed.
