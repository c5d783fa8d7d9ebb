# A reload never ends if a new segment has the name of a removed function

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The new segment got no instance.

**Cause.** Both are in the layout during the change, and the look-up returned the first segment with either name.

**Fix.** A segment's own name takes precedence.

**Test.** `ClusterViewTest.InstanceJoinsTheSegmentOfItsNameBeforeThatOfAFunctionOfTheName`. The original script passes
on real processes.

**Cost.** None.
