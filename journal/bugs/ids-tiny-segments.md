# One-byte segments delay a partition for as long as they last

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** Another subscriber's median round trip was 68 to 197 ms.

**Cause.** Each segment of a `206` parsed its head again, and each segment before 2,000 gaps rewrote two lists. Neither was charged.

**Fix.** Both are charged. The second cannot be skipped, so the normalizer drops the segment while its sender has no steps. That hides nothing.

**Test.** `IdsStepBudgetTest.EachSegmentOfARangePaysForItsHead` and `SegmentsPayForTheGapsOfTheirStream`.

**Cost.** A stream with 2,000 gaps passes about 100 segments per second after its burst.
