# `store_replicas` counts removed replicas

**Found by** an independent model-run test of the control plane.

**Symptom.** A drained node showed 7.

**Cause.** A removed replica stays in the report as an empty one.

**Fix.** Empty ones are skipped.

**Test.** `ProcessMetricsTest.CountsNoReplicaThatWasRemoved`. The original script passes on real processes.

**Cost.** None.
