# A look-up of sessions ignores gaps, and names the previous holder

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** A collector that had not yet copied its peer's file named Alice for Bob's time, with status 0, and proved her if she had moved away and back.
`--imsi` omitted a session whose file had expired, also with status 0.

**Cause.** Sessions were cut only to a generation's lifetime, which spans its gaps, and only in the address's partition.

**Fix.** Each request gets the interval around it in which the files have every partition's log (`log_completeness.h`). A claim ends with that interval, and a proof needs both
requests in one. `--imsi` reports the rest of its range, and the sessions and leases that a gap can hide. See [the decision](../complete-evidence.md).

**Test.** `IncompleteArchiveTest`, `IdentityLookupTest.GapEndsEveryClaim` and `ImsiLookupReportsAGapThatHidesAWholeSession`.

**Cost.** After a gap or an outdated restore, a session has no name until its next request. `--imsi` exits with 3 for a range that begins before the files.
