# A former controller restores its fork

**Found by** an independent model-run test of the control plane.

**Symptom.** A routine restart of the controller undid a reload, or paused the cluster.

**Cause.** A controller had stored changes that no node got, and etcd lost them. It kept its description as a standby,
and later preferred it for its higher revision. The simulator passed because no oracle looked at the description: an
undone reload is a valid reload to the verifier.

**Fix.** A deposed controller forgets its description. That is not enough, because it may never see its successor, or
the fork may be in a backup of etcd. So a revision has an epoch. A controller starts one above all that a quorum of
each group knows, and accepts changes once a quorum knows its own.

**Test.** `ControlPlaneTest.ForkOfAFormerControllerNeverUndoesAReload`,
`ForkOfAControllerThatNeverSawItsSuccessorLoses` and `PauseOfAFormerControllerNeverReturns`. `ControlOracle` follows
the ancestry of every description. Both original scripts pass on real processes.

**Cost.** Each election writes to etcd once more, and sends the description with its rule files to up to twelve store
nodes. If etcd loses a revision that nodes obeyed and none stored, the next controller waits for `--restart-timeout`.
