# A partition stays halted although its old build is back

**Found by** a sweep of pauses and cuts of the only old instance, in the simulator, with builds whose operations all differ.

**Symptom.** Only `recover`, which loses data, ended the halt. An old instance that resumed could also halt a new build that
had conflicted with nothing.

**Cause.** A halted leader never chose another build. Neither shards nor the leader refused the messages of a lost build.

**Fix.** After a lost build, a halted leader tries each other warm build once per checkpoint. Requests and halts from before the
loss are refused.

**What failed.** With only that, 15 of 21 halts stayed: the new build had run ahead, and its later operations halted the old one.
It now starts with one batch in flight.

**Not fixed.** Of 120 outages of 3 s, 5 still need `recover`, against 21 before. The likely causes: the new build commits a batch without
operations, which changes the old build's later ones; or each build reaches another shard. Holding commits and operations until all
shards have compared every repeated batch might avoid both, and was not built. If the old build
never returns, [no result is exact](../rolling-upgrades.md).

**Test.** `UpgradeTest.HaltEndsWithoutALossWhenTheOldBuildReturns` and `RequestAndHaltOfALostBuildAreRefused`;
`UpgradeKnownIssueTest.ContinuesAfterTheLossOfABuildWithOtherOperations` and `HaltEndsAlthoughEachBuildHasReachedAnotherShard`.
On real processes, the halt ended with one shard, and stayed with three.

**Cost.** With the [shorter timeout](cut-instance-loses-build.md), 6 of 120 outages of 0.9 s need `recover`; such an outage lost no build
before. `HaltPartition` and a shard's snapshot have one more field.
