# An instance of 0.2.0 refuses a partition with a new table

**Found by** an independent model-run test of the upgrade from 0.2.0.

**Symptom.** Once the new build had written one of its added tables, each older instance closed its connection with "table index is 42, but the function has 42 tables".
It could be neither active nor standby there, and `drain` timed out in a rollback. No packet was lost.

**Cause.** An instance binds a configuration version to the cluster's tables once. The test program of the next release did not show it.

**Fix.** While an instance of 0.2.0 runs, the new instances follow each addition of tables with a reload of the same files under a new version.

Leaving the seventeen new tables empty until `upgrade --finalize` would have needed a second behaviour for each.

**Test.** The finder's script, which needs the program of 0.2.0, so CI does not run it. Both drains and the rollback now complete. It still fails for four logged refusals:
an old standby's existing cache has the earlier tables, so it refuses the first such change once, and is loaded again.
A new leader could load it ahead of that change, but in a mixed cluster the leader can be of 0.2.0 too.

**Cost.** Up to one reload per function during the upgrade, which can refuse an operator's simultaneous one.
This release's instances bind in the same way, so the next one that adds a table needs the same step.
