# `verify` accepts a damaged record, or blames the cluster

**Found by** an independent model-run test of the core.

**Symptom.** A flipped bit in a dropped packet verified. One in a forwarded packet was reported as a broken promise.

**Cause.** The files had no checksum.

**Fix.** Both files end with an XXH3 of their content. A mismatch is bad input.

**Test.** `RunTest.LeavesARecordThatVerifyChecks`. Its altered packet now gets a matching checksum, so that it still shows a violation.

**Cost.** The record format is 6; a record was always bound to the version that wrote it. Writing a record reads it back once.
