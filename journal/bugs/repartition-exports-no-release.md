# A restore into another number of partitions exports no release

**Found by** an independent model-run test at the system's limits.

**Symptom.** Every lease of the set stayed open at the receiver, and its block later got a second allocation: 945 blocks with two holders among 85,648 leases.

**Cause.** The migration ends the leases, and the NAT emits nothing for them. The sender derived releases only for an outdated set.

**Fix.** A change of the number counts as an empty restart of each saved partition (`parse_restores`).

**Test.** `LostLeasesTest.AnotherNumberOfPartitionsEndsEveryLeaseOnce`. The finder's script passes.

**Cost.** The export first reads the saved cluster's last 25 hours.

## The restore of an earlier backup

An independent model-run test of this fix restored a backup from before a repartition, or before an empty `recover`. The revived leases had no allocation, and those of the removed partitions no release.
Each event had belonged only to the first rollback that undid it. Now every rollback sees all that the receiver got since its state, also the records of earlier rollbacks, and the search widens to cover those.
The test is `BackupUndoesAnEmptyRecoveryAndMorePartitions`.
