# An alert that only one collector had at a power cut is not exported

**Found by** an independent model-run check of release 0.2.0 (`../check-of-the-release.md`).

**Cause.** The disks have a batch's records, and not its alerts. After the restart, the other collector read those batches before the next generation had one. Its range then lay within the old generation, and so counted as complete:
the export skipped the same batches in the peer's file. A range that crosses the recovery is kept apart from complete ones, which is why three simpler schedules did not show the loss.

**Fix.** After a recovery, a partition that is not paused serves no event until the next generation has a flushed batch. That chunk may be 32 times larger, so that it crosses the recovery.

**Limit.** The alerts of a backlog of over 8 MiB of records, or of 32 MiB on one store node, can still be skipped.

**Test.** `export_test.test_sender_copies_the_alerts_that_only_its_peer_had_at_a_power_cut` holds the instances back.

**Cost.** While no instance runs after a power cut, the collectors do not get the records of the disks.
