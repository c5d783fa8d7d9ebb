# A rollback exits with 0 while the abandoned configuration is in effect

**Found by** an independent model-run test of the core.

**Symptom.** After an interrupted `reload`, reloading the old file succeeded at once. Edges still dropped by the
abandoned address plan, and a stalled partition stamped packets under the abandoned file.

**Cause.** The command compared only the partitions' committed version, which had never changed.

**Fix.** It also waits for the stamped version and for the controller's verdict: no reload is in flight, the reports
are newer than the last one's outcome, and the leases on the earlier plan have ended.

**Test.** `ControllerTest.ConfigIsNotActiveWhileAPartitionStampsAnother` and
`address_plan_test.test_rollback_returns_after_the_gateway_has_the_old_plan`.

**Cost.** A rollback of the address plan takes as long as a lease. The status has one more field.
