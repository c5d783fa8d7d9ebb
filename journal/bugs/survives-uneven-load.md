# `Survives` underestimated the load after a failure

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It predicted 83%, and an instance reached 99%.

**Cause.** A lost node's load was divided equally among its partitions.

**Fix.** An instance reports its time for each partition, and a store node's load is divided by the stamped packets. Packets alone would miss a subscriber whose packets are costly for the IDS.

**Test.** `NodeRegistryLoadTest`, and `StatusJsonTest.SurvivesALossOnlyIfNoStandbyNeedsMoreThanItsCpu`.

**Cost.** Two clock reads per message of an instance. It needs protocol 8.
