# A chain change of 2b51db1 makes the leases that span it undeterminable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the upgrade, the look-up exited with 3 for such a lease until its release.

**Cause.** Those events name the new functions only, so a reload that kept the NAT looks like one that renamed it
and dropped its blocks.

**Fix.** In part. The release of any older block of the address in the same file now proves that the NAT was kept.
The function names prove nothing, since the files lack the earlier chain. An address without such a release still
gives 3; the NAT would have to log its blocks at a restore.

**Test.** `PortLookupTest.ReleaseOfAnotherOlderBlockShowsThatAChainChangeKeptTheNat`. `PortLookupKnownIssueTest`
shows the rest.

**Cost.** None.
