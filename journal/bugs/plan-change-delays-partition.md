# A plan change delays all packets of its partition

**Found by** the workload `sessions` with a plan, and by an independent model-run test of the disks.

**Symptom.** With flushes of 1 s, no packet of another subscriber passed while a RADIUS request changed a plan.

**Cause.** The limiter copied the plan to a durable table of its shard, whose reply waits for the flush, and the batch with it.

**Fix.** The shard gets a provisional copy at once, and the durable one [once per interval](../dependent-packets.md#the-limiters-shard).

**Test.** `UnflushedPacketTest.LimitersPlanDelaysOnlyItsSubscriberAndItsAnswer`, and `RateLimiterTest.DirectoryHasTheLastPlanThroughPowerCutsAndPublishesOncePerInterval`.

**Cost.** A partition with plan changes still waits for one flush of the shard every 10 s. After a restart of the shard alone, its copy is outdated for up to that long.
