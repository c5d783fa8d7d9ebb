# An outage of the store nodes makes waiting packets expire

**Found by** the regression case `long_store_pause_discards_outcomes.py`, after the fix of [queued packets](queued-packets-reach-next-holder.md).

**Symptom.** After a pause of two store nodes for 33 s, 72 of 10,357 packets were dropped, although the gateway ran throughout.

**Cause.** The leader marked every packet as expired that had waited for the edge timeout. But no port changes hands while the partition has no leader.

**Fix.** A packet expires only if progress has also counted it as lost (`Stamper::get_expiry_time`).
After an outage of over 3 s, `ProgressTracker` suspends the edge timeout for 2 s, in which the gateways send what waited.

An independent model-run test of this fix then delivered such a packet to its address's next holder, after a wait of over 65 s or a restart from the disks.
The functions can then no longer tell that it preceded a release. The exception therefore ends at 60 s and at a recovery.

A [later fix](power-cut-forgets-release.md) covers a packet that has waited for less than the edge timeout at such a restart.

**Test.** `gateway_test.test_packet_that_waited_for_a_leader_does_not_expire`, and `test_packet_expires_after_an_outage_of_over_a_minute`. The bound at a recovery has no test in CI.

**Cost.** After such an outage, deferred timers wait up to 2 s longer for a silent gateway.
