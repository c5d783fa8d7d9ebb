# In a passive or midstream flow, a `pass` exempts the gap before it

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A segment with a `pass` content overtook one with a `drop` signature, which was then forwarded.

**Cause.** Only a normalized flow [defers its held segments](ids-pass-order.md).

**Fix.** In other flows, a held segment that matches a `pass` is deferred, with all later ones. Earlier bytes are inspected at once, as before.
Deferring every segment was rejected: the receiver may have the gap's bytes, and would read a signature. For that reason a signature that overtakes an earlier `pass` content is still dropped.

**Test.** `IdsPassRuleTest.AHeldPassExemptsOnlyLaterBytesOfAPassiveOrMidstreamFlow`.

**Cost.** The other direction is inspected until the gap ends.
