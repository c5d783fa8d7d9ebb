# A partial fault in an upgrade loses a live build, or stops a partition

**Found by** an independent model-run review of changed tests: ddf54f8 had limited the combined seeds to one build, and 7 of
1,000 failed without that limit.

**Symptom.** A leader that was cut off from the only old instance declared its build lost, which can halt the partition.
If that instance was cut off from its shard instead, packets waited for the whole cut.

**Cause.** The leader counted a standby of another build as a working instance, so it did not hand over. And it counted an
instance without its shard as a working instance of its build.

**Fix.** A leader counts only instances that may repeat its uncommitted batches. A build is also lost if its instances reach
no shard for 1 s, while an instance of another build does.

**Second fix.** That 1 s began after the detection, and the oracle had been loosened to 5 s for it. It is back at 1 s. A build
is now lost once packets have waited 0.7 s, and it has had no instance for 250 ms. [More outages](returning-build-stays-halted.md) therefore lose a build.

**Test.** `UpgradeTest.LeaderCutFromTheOnlyInstanceOfItsBuildHandsOver`, `BuildIsLostIfItsOnlyInstanceReachesNoReplicaOfItsShard`,
`OutageOfAShardLosesNoBuild` and `FailoverToAnotherBuildTakesAtMostOneSecond`. The combined seeds have up
to three builds. None of this was run on real processes.

**Cost.** With builds whose operations differ, a cut from the shard now halts the partition, as a cut from the leader does.
