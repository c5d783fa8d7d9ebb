# A lost build costs over 1 s with several segments

**Found by** an independent model-run test of 24e704c.

**Cause.** Each lost build replaces the dispatcher, so the next segment reloads its caches and waits another 250 ms.

**Fix.** The leader keeps the start of each segment's wait, so the waits overlap. An instance that has not named its build yet
postpones the decision, and no longer restarts the wait.

**Cost.** None. Each lost build still reloads the partition's caches.

**Test.** `UpgradeTest.FailoverOfFourSegmentsToAnotherBuildTakesAtMostOneSecond`.
