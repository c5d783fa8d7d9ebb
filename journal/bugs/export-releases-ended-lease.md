# The export releases an ended lease again

**Found by** an independent model-run test of disk faults.

**Symptom.** A lease expired, a power cut followed, and later an empty `recover`. The receiver got a second release, with the time of the `recover`.

**Cause.** A timer's release has the sequence number of the next record, which is also the first that the state after the power cut lacks. So the release counted as undone, and the lease as open.

**Fix.** A release at that sequence number is kept if it is no later than the state's time.

**Test.** `LostLeasesTest.TimersReleaseBeforeAPowerCutStaysTheOnlyRelease`.

## A revived lease

A `recover` from outdated directories revived a released lease, which then got a second release and no second allocation. If the state kept it, the receiver had no holder for ports in use.

The sender now inverts every undone change: such a lease gets an allocation at the time of the `recover`. The collector can mark its second release as a repeat, which would leave it open for ever, so a `repeated_nat_block` is exported as a `nat_block`.
That line either follows an inversion, or comes from a stamp that the survivor executed again, and then equals its original.

Tests: `LostLeasesTest.RevivedLeaseIsAllocatedAgainAfterTheReleaseOfItsSuccessor` and `RepeatedReleaseEndsARevivedLease`. They replace the expected failure, whose script passes. The test above now expects the allocation of its revived lease.
