# Hosts that join in turn leave a segment on one host

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The last function got both instances of the last host, whose failure stopped all traffic.

**Cause.** [The same order](restarted-instance-joins-other-segment.md).

**Fix.** The same, and a spare that would complete a segment on one host goes to another segment first.

**Test.** `HostPlacementTest.HostsThatJoinInTurnLeaveNoSegmentOnOneHost`. The original script passes on real
processes.

**Cost.** None.
