# A signature passes across the cut of a resumed `200` download

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A `200` response stopped inside a `drop` signature, and a `206` delivered the rest.

**Cause.** Only `206` responses [joined a file](../ids-file-ranges.md).

**Fix.** The bytes that the body's log already has join the file when the response ends early. The client can resume before that, so a range whose file lacks the bytes before it also searches its subscriber's flows.
Two faults of this fix: [eviction](ids-interrupted-downloads-evict-ranges.md) and [a missing mark](ids-ended-response-sets-no-mark.md).
Joining each `200` as it arrives was rejected, because every download would be replicated twice.
A response without a length has another key than its ranges. So a range also joins the bytes under that key, and the table `sized_files` leads from it to the latest file of ranges.

**Test.** `IdsFileRangeTest.AResumptionJoinsAWholeResponseHoweverThatHasStopped` replaces `IdsFileRangeLimitTest.AWholeResponseNeverJoins`, which asserted the miss. `NoMixOfWholeAndPartialResponsesDeliversABlockedFile` has the responses without a length.

**Cost.** An interrupted download keeps up to `body_depth` bytes for 20 minutes, as does a response that only a close delimits. The search costs the range's sender two steps per flow.
