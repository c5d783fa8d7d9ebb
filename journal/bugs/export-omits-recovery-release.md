# The export has no release after a recovery or a restore

**Found by** an independent model-run test of the connectors.

**Symptom.** After `recover --accept-data-loss`, or the restore of a backup, a syslog receiver had an allocation that never ended.

**Cause.** The NAT releases only the leases of its state. Those of the lost history are only in the archive.

**Fix.** At a `partition_recovered` line, and before the first events of a cluster from an outdated set, the sender reads the undone events, and sends a release for each lease that they leave open.
A rollback also sees the releases of earlier ones, so a lease ends once. After an empty restart, the daily `held_nat_block` bounds the search to 25 hours.
The lines depend only on the archive, so the cursor keeps no new state, and a repeat equals its original. Writing them into the archive would have changed what look-ups read.

**Test.** `LostLeasesTest`.

**Cost.** The export of a destination pauses while it reads those files twice, also the last file after a power cut. One pass serves the partitions that have recovered by then. The time for a large archive is not measured.

**Open.** The release has the time of the recovery, which is later than the lease's last packet. The sender does not know an allocation that only another collector's uncopied file has.
