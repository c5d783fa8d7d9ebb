# A host that returns during a planned stop blocks the restore

**Found by** an independent model-run test of a site's operation.

**Symptom.** A host had been down since before the previous planned stop. The controller adopted its cluster, and refused `init`.

**Cause.** With an empty etcd the controller skips the saved cluster, and took any other description on a disk.

**Fix.** It also skips a description from which another one descends. A cluster that can restart all its partitions still counts, since its descendant can be a test copy.

**Test.** `PowerCutTest.DirectoryFromBeforeAnEarlierPlannedStopIsNotAdopted`.

**Cost.** None.
