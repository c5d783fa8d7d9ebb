# Autoscaling in a reload changes another segment

**Found by** an independent model-run test of the control plane.

**Symptom.** A function without autoscaling went from three instances to one, or the controller crashed.

**Cause.** One round removed a segment from the next description, and applied a decision by the old layout's index.

**Fix.** A round with a step of a reload makes no autoscaling decision.

**Test.** `AutoscalerTest.ChangesNoOtherSegmentWhileAReloadRemovesOne`. The original script passes on real processes.

**Cost.** A decision waits for one more write to etcd.
