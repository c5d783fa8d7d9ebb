# `save` succeeds although no disk has its pause

**Found by** an independent model-run test of a site's operation.

**Symptom.** The store nodes' disks were full. After the planned stop the controller restarted the saved cluster from them, and it ran past a set that stayed current. Restoring that set later undid a confirmed owner, and gave port blocks a second holder.

**Cause.** The partitions paused once the store nodes had the description in memory.

**Fix.** They pause only once a quorum of partition 0 has flushed it, so `save` fails, and names the disks.
Waiting in `save` alone would have left the cluster paused, because the end of a pause needs the disks too.

**Test.** `PowerCutTest.NoPartitionPausesUntilTheDisksHaveThePause`.

**Cost.** One flush per `save`. With a majority of full disks, only `backup` writes a set.
