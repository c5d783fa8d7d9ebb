# A large result of exact timers halted its partition

**Found by** an independent model-run review.

**Symptom.** 7,681 timers of one deadline with a record of 32 KiB each halted a partition, and only `recover --accept-data-loss` ended that.

**Cause.** A leader stamps a batch before anyone knows the size of its result, which must fit one message.

**Fix.** The leader [splits the batch](../batch-split.md).

**Test.** `ExactTimerBacklogTest.LargeResultOfOneDeadlineHaltsNothing`, `BatchSplitTest` and `simulation_split_seeds`.

**Cost.** Protocol 8. A shard copies each request's operations, and keeps them until their batch is committed.
