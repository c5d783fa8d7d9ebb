# After a power cut during `down`, the next `down` times out

**Found by** an independent model-run test of durability.

**Symptom.** `up` exited with 0, the cluster took no packets, and each `down` waited for its whole timeout.

**Cause.** The cluster restarted in the pause of the interrupted save. A paused partition does not run its recovery, and cannot be saved before it.

**Fix.** `up` ends a pause whose only directory is its own. [`save` does so too](save-hangs-after-power-cut.md).

**Test.** `power_cut_test.test_up_ends_the_pause_of_a_save_that_a_crash_interrupted`.

**Cost.** None.
