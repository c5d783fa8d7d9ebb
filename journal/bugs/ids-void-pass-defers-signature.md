# A `pass` whose flowbit test fails defers later segments

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** In a midstream flow, one segment set a bit and matched a `pass` with `isnotset` of it. The next segment's signature was forwarded.

**Cause.** The [deferral](ids-held-pass-exempts-gap.md) tested the variables before the segment's own changes.

**Fix.** It applies the packet's matches, also those of header rules, to a copy of the variables, in the order that `RuleActions` uses.

**Test.** `IdsPassRuleTest.APassWhoseOwnSegmentFailsItsFlowbitTestDefersNothing`.

**Cost.** The header rules run twice for a held segment that matches a `pass`.
