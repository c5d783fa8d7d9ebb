# A repeated `init --state-dir` reports success with an empty cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Store nodes restarted during a restore. After `recover`, the repeated `init` exited with 0, and 0 of 20 plans existed.
Before `recover`, its errors led the operator to that command.

**Cause.** The test for a repeated restore excluded lost groups, but not recovered ones.

**Fix.** In both cases `init` refuses. After `recover` it names the steps that load the set again. The reproducer passes.

**What failed.** d9e4d76 named those steps also while store nodes were only paused, and they discard later changes. An independent
model-run test found that.

**Test.** `planned_stop_test.test_repeated_init_fails_after_the_restored_state_was_lost`.

**Cost.** None.
