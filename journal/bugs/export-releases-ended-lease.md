# The export releases an ended lease again

**Found by** an independent model-run test of disk faults.

**Symptom.** A lease expired, a power cut followed, and later an empty `recover`. The receiver got a second release, with the time of the `recover`.

**Cause.** A timer's release has the sequence number of the next record, which is also the first that the state after the power cut lacks. So the release counted as undone, and the lease as open.

**Fix.** A release at that sequence number is kept if it is no later than the state's time.

**Test.** `LostLeasesTest.TimersReleaseBeforeAPowerCutStaysTheOnlyRelease`.

**Open.** A `recover` from outdated directories revives a released lease, which then gets a second release and no second allocation: `tests/known_issues/durability/export_releases_revived_lease.py`.
An allocation at the time of the `recover` would leave the lease open for ever whenever the collector marks the second release as a repeat, which is not exported.
