# `down` fails if a save starts with it

**Found by** an independent model-run test of the operator's commands at 122c68b.

- **Symptom:** In 1 of 8 simultaneous starts, `down` exited 1 instead of waiting. Nothing was lost.
- **Cause:** It probed the lock, and took it later without waiting.
- **Fix:** It waits again until its timeout. No cost.
- **Test:** `planned_stop_test.test_down_waits_for_a_save_that_starts_after_its_check`, which failed on 122c68b.
