# A standby collector that restarts on its backup hides a gap

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A look-up named the holder from before the lost events, with status 0.

**Cause.** A standby's checkpoint has no cursors, so its first range counted as a continuation of any copy of its first file.

**Fix.** Without a cursor, every range but the log's first follows a gap, and starts a file. Files that 2b51db1 wrote this way still look continuous.

**Test.** `PortLookupTest.StandbyThatRestartsOnItsBackupShowsTheGap`. `RepeatedClusterStartNeitherEndsNorRestoresALease` counts one more file.

**Cost.** Up to one file per partition at a standby's first takeover, as at its later ones.
