# Removing the last payload rule makes all connections midstream ones

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** With `midstream = "drop"`, the reload cut them.

**Cause.** Any change of the copied depth demoted all flows.

**Fix.** Only an increase does.

**Test.** `IdsNormalizerTest.RemovingTheLastPayloadRuleKeepsFlowsNormalized`.

**Cost.** None.
