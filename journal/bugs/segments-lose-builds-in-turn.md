# A lost build costs over 1 s with several segments

**Found by** an independent model-run test of 24e704c.

**Cause.** Each lost build replaces the dispatcher, so the next segment reloads its caches and waits another 250 ms.

**Not fixed.** No fix was tried.

**Test.** `UpgradeKnownIssueTest.FailoverOfFourSegmentsToAnotherBuildTakesAtMostOneSecond`.
