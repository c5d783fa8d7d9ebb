# `drain_timeout` hangs both instances

**Found by** an independent model-run test of the limits.

**Symptom.** Bystanders waited 2.4 s with 250,000 flows, and 44 s with 3.9 million. The removal of a prefix did the same.

**Cause.** All drained addresses had one exact deadline, and each made 1,008 group queries.

**Fix.** The timers are deferred, and one ends only one port block. A packet that arrives after the deadline first ends its own block, so the deadline
stays exact for packets. A progress record now also stops its timers after 4,096 visited rows of groups, whichever function makes the queries.
Shards keep their count of timers, since replicas of two builds must agree.

**Test.** `PrefixRemovalTest.DeadlineEndsOnlyTheBlocksInUseAtOnceAndTheOthersInSteps`; `GroupRangeTest.DeferredTimersStopOnceTheyHaveVisitedTheirRows`.

**Cost.** The release record of an idle block can be seconds after the deadline. During a drain, each packet reads one more row.
