# A timed-out `init --state-dir` leaves the saved configuration running

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** With one hung store node `init` failed, and the cluster became `healthy` with the old rules.

**Cause.** The command sent the reload itself, after every group was redundant.

**Fix.** The first description has the new configuration as pending, so the controller completes it.

**Test.** `restore_test.test_reload_outlives_an_init_that_times_out`.

**Cost.** The request carries both configurations.
