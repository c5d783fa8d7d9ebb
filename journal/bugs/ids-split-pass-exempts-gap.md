# A `pass` content that ends in a held segment exempts the gap

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** In a passive flow, a segment with a signature and the start of a `pass` content was forwarded if the content's end had overtaken it.

**Cause.** The held segment matched no `pass` alone, so it was not [deferred](ids-held-pass-exempts-gap.md), and both were delivered as one segment.

**Fix.** If a `pass` rule reads payload, each held segment keeps its bounds, and a `pass` exempts only from the segment in which it ends.

**Test.** `IdsPassRuleTest.APassThatEndsInAHeldSegmentDoesNotExemptTheGap`.

**Cost.** With such rules, 24 bytes for each of a stream's first 512 held segments.
