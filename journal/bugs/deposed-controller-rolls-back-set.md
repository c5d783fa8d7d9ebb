# A deposed controller rolls back the fourth replica set

**Found by** an independent model-run test of the control plane.

**Symptom.** One set returned to the chain from before a reload, and confirmed plans vanished.

**Cause.** Only three sets keep the description, and commands named no revision.

**Fix.** Commands that can undo a decision name their revision, and a store node refuses an older one than it knows.
Raft messages carry the highest, so a later leader knows it too. That needed no change of the saved state.

**Test.** `ControlPlaneTest.DeposedControllerThatHearsTheFourthSetReloadsNothing` and
`NewLeaderRefusesTheCommandsOfARevisionThatOnlyItsPeersSawSuperseded`. The original script passes on real processes.

**Cost.** 8 bytes per Raft message, and one small message per store node and revision. The protocol changed. Speed was
not measured.
