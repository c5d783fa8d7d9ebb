# After a stale report or a restore, a rollback stopped all traffic

- **Found by:** an independent model-run test of the replication core; one of the operator's tools found the second
  trigger.
- **Symptom:** `reload` of an earlier file exited 0, and every partition waited for an instance.
- **Cause:** A deposed leader's report made the controller load the earlier version with the function names of the
  present layout. The instance then reported that version as loaded, without one of its functions. A restore with other
  segments did the same to the saved version.
- **Fix:** An instance also loads every function that the bundle itself has in its segment. Taking only those, the first
  attempt, would have broken a restore with other segments.
- **Test:** `ReloadTest.RollbackPassesAfterAStaleReportNamedItsVersion`,
  `SegmentVersionTest.LoadsTheFunctionsOfTheSegmentInTheBundleAndInTheLayout`.
- **Rerun:** Ten of ten runs pass, and the script of the restore passes.
- **Cost:** After a restore with other segments, a moved function of the saved version is loaded twice.
