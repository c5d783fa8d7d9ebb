# No test counted elections

**Found by** a model-run review of the tests' history.

**Symptom.** Since 355f5d6, `IsolatesAndRestartsTheCurrentLeaders` accepts any later leader, because a stall of a
loaded machine causes a real election.

**Cause.** Real processes cannot tell such an election from a needless one.

**Fix.** The simulator makes the same cut, and counts terms: one election and one transfer for each group of the
isolated leader, and none otherwise. It found no needless one.

**Test.** `ControlPlaneTest.IsolationOfALeaderCausesNoNeedlessElection`.

**Cost.** None.
