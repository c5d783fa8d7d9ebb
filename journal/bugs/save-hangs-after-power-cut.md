# After a power cut during `save`, every further `save` times out

**Found by** an independent model-run test of a site's operation.

**Symptom.** The groups restarted paused. The next `save` waited for 120 s, and blamed uncommitted packets.

**Cause.** A paused partition does not run its recovery, and cannot be saved before it. The status did not show that.

**Fix.** The status shows it. A running `save` then fails at once. The next one ends the pause of its own directory, waits for the recovery, and pauses again; with another directory it asks for `resume`.

**Test.** `power_cut_test.test_save_repeats_one_that_a_power_cut_interrupted`.

**Cost.** It needs protocol 8. Packets pass for a moment between the two pauses.
