# Old copies of a majority of the disks restart a group

**Found by** an independent model-run review of the design.

**Symptom.** After 30 s without a collector, the group restarted from the copies. Shards had no witness. A store node that kept crashing also prolonged that wait for ever.

**Cause.** The wait ended by its timeout alone, which began anew with each process.

**Fix.** Without any collector's report, all the disks must be back, and for 30 s if the image names a collector. The controller tells the collectors how far each shard has flushed. The wait starts at a directory's first return.

**Test.** `PowerCutTest.OldCopiesOfAMajorityWaitForTheLastDiskWithoutACollector` and `CountsNoDiskThatACollectorShowsToBeOldForAShard`.

**Cost.** If a power cut takes one of a group's disks and every collector, the group stays down until one returns, or until `recover`. So does a cluster that runs no collector. A shard's position reaches a collector within about half a second.
