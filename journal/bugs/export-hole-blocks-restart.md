# An old gap in the archive blocks `restart` and the rollback

**Found by** an independent model-run test of the upgrade from 0.2.0, before the report of holes was released.

**Symptom.** A file that was deleted under 0.2.0 made the upgraded cluster degraded for good, so `restart --upgrade` timed out with either program.

**Cause.** `restart` waits for every problem to end, and no restart ends a hole.

**Fix.** `restart` ignores an export's holes. That of 0.2.0 cannot, so until the finalization a gap between files is only in the collector's log, while a damaged file is still in `status`.

**Test.** `ExportSessionTest.GapBetweenFilesIsAProblemOnlyAfterTheFinalization` and `StatusJsonTest.ExportHoleIsTheOnlyCollectorProblemThatAllowsARestart`.
