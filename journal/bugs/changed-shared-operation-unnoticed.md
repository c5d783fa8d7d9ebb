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

**What failed.** One attempt ran each handler on a constant byte pattern at the join, and compared the results. It refused the test's store
node. But handlers trust their operations: one that takes a row count inserted 16 million rows, and its test took 46 s instead of 0.1 s. One that
takes an index would end every store node. A sample of real operations would be safe, but would miss each change that needs existing rows; it was not built.

**Test.** `TableLayoutsTest.OperationOfAnotherSizeIsRefusedInARunningClusterButNotAtARestore` and
`UpgradeTest.OperationWithoutAHandlerIsReported`. The rest is an [inherent limit](../recovery-limits.md).

**Cost.** None on the packet path.
