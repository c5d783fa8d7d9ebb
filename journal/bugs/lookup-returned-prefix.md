# A prefix that returns after a restore proves that nobody had its ports

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** A prefix was removed at a planned stop, and later added at another index. All 15 packets from it had status 1.

**Cause.** The restored cluster did not know the removed prefix, so it returned in other partitions. The look-up read only the partition that the last file named.

**Fix.** The look-up reads every partition that has an event of the address, in the cluster or in one that a restore connects with it.
The restored cluster also remembers a prefix that its own restore removes. A set does not keep the earlier ones, so those can still change their partitions.

**Test.** `PortLookupTest.AddressThatChangedItsPartitionHasTheLeasesOfBoth`, `pool_management_test.test_prefix_that_a_restore_removes_returns_only_to_its_partitions`.

**Cost.** None.
