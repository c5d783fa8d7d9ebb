# A chain change of 2b51db1 makes the leases that span it undeterminable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the upgrade, the look-up exited with 3 for such a lease until its release.

**Cause.** Those events name the new functions only, so a reload that kept the NAT looks like one that renamed it
and dropped its blocks.

**Fix.** The migration of the NAT's state sets a timer for each block, which logs a `restored_nat_block` in the first
batch. That event, or the lease's release, proves every chain change since the allocation, also in earlier clusters,
unless the log has a gap between them. So does the release of an older block of the address in the same file. The
function names prove nothing, since the files lack the earlier chain. A reload callback could not log the blocks,
because a restore with an unchanged chain runs none. Without any proof, as after a reload that did replace the NAT,
the status stays 3.

**Test.** `OldChainChangeTest`, `NatMigrationTest`, `released_data_test.test_logs_the_restored_blocks_of_8ec9552` and
`PortLookupTest.ReleaseOfAnotherOlderBlockShowsThatAChainChangeKeptTheNat`.

**Cost.** One record per active block, once, at the upgrade. `SavedFunctionState` has `save_time`.
