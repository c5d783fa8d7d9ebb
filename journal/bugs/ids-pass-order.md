# One lost segment reverses the verdict of a `pass` and a `drop` rule

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A request to an exempt host was blocked, and a signature before a `pass` content arrived.

**Cause.** Held bytes had their verdicts at once, and the packet that ended a gap applied its `pass` to all the bytes that it delivered.

**Fix.** With a `pass` rule on payload, a normalized flow defers its held segments, and delivers each with its own bounds. A `pass` cancels the matches of its segment and of later ones.
Plain stream order would be simpler, but an allowlist relies on a `pass` that cancels an earlier match of the same packet. A passive flow is unchanged, since its receiver may have the gap's bytes.

**Test.** `IdsPassRuleTest.TheOrderOfSegmentsChangesNoVerdict` compares all orders of 400 random streams.

**Cost.** With such a rule, an alert behind a gap waits for the gap to end.
