# A partition that is recovered during a pause takes packets

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `save`, all store nodes died, and `recover --accept-data-loss` ran. Up to 26 packets left and 13 commands were
confirmed, while `status` said that the cluster was paused. `down` and `up` restored the earlier set, which lacks them.

**Cause.** The new group learned of the pause only from the controller's next command. So did a survivor that had missed the pause.

**Fix.** The command that starts a generation carries the pause revision. The leader logs it before it stamps anything.

**Test.** `PausedRecoveryTest.RecoveredPartitionStampsNothingUntilTheResume`, with and without a survivor. The reproducer passes.

**Cost.** Two control messages of protocol 3 have one more field.
