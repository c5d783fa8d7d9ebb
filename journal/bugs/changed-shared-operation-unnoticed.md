# A rolling upgrade with a changed shared operation goes unnoticed

**Found by** reading the design of [rolling upgrades](../rolling-upgrades.md).

**Symptom.** A build whose operation had another size joined the cluster without a new `state_version`. Replicas of the
other build skipped each such operation, silently. A result of another size looked like no result.

**Cause.** The check of a joining node compared only tables.

**Fix.** It also compares the size of each operation that both builds have, and of its result. A planned stop may change
them. An operation without a handler raises a `function_error` event.

**Not fixed.** A handler with the same sizes and another effect is found only by the comparison of replicas, after they
differ. No check at the join can decide whether two programs compute the same function. Comparing their machine code
would refuse every recompiled build.

**Test.** `TableLayoutsTest.OperationOfAnotherSizeIsRefusedInARunningClusterButNotAtARestore` and
`UpgradeTest.OperationWithoutAHandlerIsReported`. `UpgradeKnownIssueTest.RefusesAStoreNodeWithAnotherHandler` shows the rest.

**Cost.** None on the packet path.
