# A restart waits for a collector although one runs

**Found by** an independent model-run test of the new restore and look-ups.

**Symptom.** After a power cut with one store node missing, `status` said "start a collector", and starting one did not help. It had an empty directory, or had not collected since a restore.

**Cause.** A collector reports the cluster that its directory names, and only reports of the current cluster counted.

**Fix.** A report of the cluster from which the current one was restored counts too. That collector has kept its evidence, and knows as much as one that was stopped right after `init`. An empty directory still does not count: it may have lost positions that show the disks to be old copies. `status` now asks for the earlier directory.

**Test.** `PowerCutTest.RestoredClusterRestartsAtTheReportOfTheSavedClustersCollector`.

**Cost.** As with any collector that was stopped, changes that it has never seen are not protected against old copies of a majority of the disks.
