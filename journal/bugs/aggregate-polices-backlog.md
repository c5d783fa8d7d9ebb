# The limiter's aggregate policed a fault's backlog

**Found by:** two independent model-run tests, of the core and of the clients.

**Symptom:** Traffic below an `aggregate_rate` was dropped after an instance's failover or a gateway's cut, and in a
`run` that was faster than its capture.

**Cause:** The aggregate's bucket runs on the shard's clock. Operations that a partition had stamped over seconds
reached the shard at one time, and counted as one burst.

**Fix:** The bucket borrows its rate times the larger of the gateway's queueing delay and the time by which a
partition's stamps have caught up with the shard. It repays with the tokens that it discards when full.

**On the way:** e02c7ef credited the lag itself. A partition whose clock was an hour behind then lifted the aggregate by
an hour's tokens, which `StoreTrapTest.PartitionClockAheadDoesNotFreezeSharedBucket` showed.

**Test:** `LimiterBacklogTest.AggregatePassesEvenStampsThatReachTheShardTogether`.

**Cost:** An aggregate above its rate gains rate × lag once.
