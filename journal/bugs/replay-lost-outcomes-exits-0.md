# `replay` exits with 0 although packets were lost

**Found by** an independent model-run test of the core.

**Symptom.** After a `recover` during a replay, `packets.csv` had `lost` rows, the summary counted none, and the status was 0.

**Cause.** The totals ignored the verdict `lost`.

**Fix.** The summary has `packets.lost`, and any such packet makes `replay` fail.

**Test.** `recover_test.test_first_replica_survives_under_load` and its siblings. They expected status 0, which was the bug; they now expect the exact error and count.

**Cost.** A script that replays through a `recover` gets status 1.
