# An old etcd undoes a reload while the controller is cut off

**Found by** the simulator, with seed 330014944 at 154cae1.

**Symptom.** etcd returned with an old disk, and the controller reached none of partition 0's voters for longer than
`--restart-timeout`. After the heal, the old description replaced the published one.

**Cause.** The timeout stood in for evidence, in two places. If a spare knew of a later revision, the controller took that one
for lost, and gave the old description a new epoch. If no node did, it accepted changes, whose revisions could pass the published one.

**Fix.** Both need a quorum of partition 0, which has every published description. Until then a controller that knows of a
later revision sends no commands, and serves only `status` and `recover`.

**Test.** `ControlPlaneTest.OldEtcdUndoesNoReloadWhileTheControllerHearsOnlyASpare`,
`ChangesToAnOldSpecDoNotOvertakeTheOneBehindACut` and `RecoverWorksAfterTheLossOfEveryCopyOfTheNewestSpec`. It was not run on
real processes.

**Cost.** A controller that starts while partition 0 lacks its majority accepts no change before `recover`.
