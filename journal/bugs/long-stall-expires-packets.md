# A stall of the instances expires the packets at the gateways

**Found by** the whole fault matrix: `scripts/fault-matrix 'stores-function-.*'`.

**Symptom.** With the instances cut off for 40 s, 96 to 351 packets were lost in five cases. 290a17b4 lost none in the two cases that were run.

**Cause.** The gateway's credit keeps packets unstamped during a stall. The leader still runs, so its edge timeout was not [suspended](outage-expires-waiting-packets.md), and it expired those that had waited for 30 s.

**Fix.** A wait of 1 s for a commit or a flush also suspends the timeout (`ProgressTracker::extend_suspension`). `complete_until` stays behind the waiting packets, so the functions still see them in time, and nothing counts as lost.
The suspension also lasts while the gateways send their backlog, which was limited to 2 s before. No packet waits for over 60 s, because its `WaitCode` could then no longer show that it preceded a release.

A first version measured the stall from the start of the term. A busy machine then changed the leader just before the timeout, and 2,069 packets expired. It now takes the age of the oldest uncommitted batch.

**Test.** `gateway_test.test_packets_that_waited_for_a_stalled_instance_do_not_expire` also changes the leader, and fails on 8d3b8617. It replaces the expected failure, which took 40 s.

**Cost.** While a partition is stalled, a silent gateway holds its deferred timers back for up to 60 s instead of 30.
