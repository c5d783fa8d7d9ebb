# A signature passes across ranges without a total length

**Found by** an independent model-run review of the manual's limits.

**Symptom.** Ranges such as `bytes 10-21/*` were joined, but a file below `body_depth` was never inspected.

**Cause.** A file was inspected once it was complete, which needs its length.

**Fix.** The end of any such range may be that of the file. So the prefix is inspected whenever it grows to one, and the file stays with its matches, which do not alert again.

**Test.** `IdsFileRangeTest.RangesWithoutATotalLengthAlertOnceInAnyOrder`, and the last 1,000 rounds of `NoMixOfWholeAndPartialResponsesDeliversABlockedFile`.

**Cost.** Each such range pays for its file's prefix. Another download of that file within 20 minutes raises no second alert on a signature across its ranges; a `drop` still applies.
