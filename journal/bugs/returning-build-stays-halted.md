# A partition stays halted although its old build is back

**Found by** a sweep of pauses and cuts of the only old instance, in the simulator, with builds whose operations all differ.

**Symptom.** Only `recover`, which loses data, ended the halt. An old instance that resumed could also halt a new build that
had conflicted with nothing.

**Cause.** A halted leader never chose another build, and neither shards nor the leader refused the messages of a lost build. The new
build also left traces before it halted: it committed a batch without operations, which changed the old build's later ones, or it
executed operations on a shard that the old one had not reached. Both builds then halted.

**Fix.** After a lost build, the partition executes no new operation and commits nothing until all its segments have repeated the executed
operations. A build that fails this comparison has changed nothing, and the leader tries the other warm builds. Requests and halts from
before the loss are refused.

**What failed.** Starting the new build with one batch in flight left 5 of 120 outages halted; that limit is removed. The first version of the
comparison never resent a lost request behind a withheld one, which a random simulator seed showed. Nor did it report a shard leader that it
could not reach (`ShardLeaderThatIsCutFromTheNewBuildHandsOver`). An independent model-run test found that it never ended if a withheld
request stopped the dispatch window before the last executed batch. The window now extends to that batch
(`ComparisonReachesOperationsBeyondTheDispatchWindow`). It also found that a build that only adds an operation halts, because
later functions cannot be compared behind it. 31d4de3b ended the comparison there, and is undone: a further independent model-run test showed that
an operation which the new build issued earlier was then applied twice, as on 122c68b, and that some halts needed `recover`. Seeds 232, 238 and 296
failed with it too. `OperationThatTheNewBuildIssuesEarlierIsNotAppliedTwice` and `HaltAfterAnAddedOperationEndsWhenTheOldBuildReturns` guard that.

**Not fixed.** So an added operation halts the partition until the old build returns, which it did not on 122c68b
(`UpgradeKnownIssueTest.AddedOperationBeforeALaterSegmentsExecutedOnesHaltsNothing`). After the new build has appended a table, a restarted old
instance is refused, and only `recover` helps (`HaltEndsAlthoughTheNewBuildHasAppendedATable`); no fix was tried. If the old build never returns, [no result is exact](../rolling-upgrades.md): `UpgradeKnownIssueTest.ContinuesAfterTheLossOfABuildWithOtherOperations`.

**Test.** `UpgradeTest.HaltEndsAlthoughEachBuildHasReachedAnotherShard`, `ComparisonResendsALostRequestThatFollowsAWithheldOne` and
`BuildOutageTest`. Of the seeds 150 to 299, 22 fail on 122c68b. `HaltEndsAlthoughTheOldInstanceWasUnassigned` failed with
4 of 30 seeds, and now with none. On real processes with three shards, 16 pauses under traffic caused 17 halts. Each ended by itself, all 614,272
packets arrived, and the sums in the partitions and shards were exact.

**Cost.** The loss of a build takes two more commits and up to 20 ms, and waits for every shard of the chain. Protocol version 6.
