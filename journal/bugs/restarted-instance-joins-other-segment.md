# Another segment takes a segment's restarted last instance

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one host down, the detector had no instance and the NAT two. All traffic stopped.

**Cause.** Spares went to the segments in chain order.

**Fix.** A spare goes to the segment with the fewest instances.

**Test.** `HostPlacementTest.SegmentWithoutAnInstanceGetsTheNextSpare`. The original script passes on real processes.

**Cost.** None.
