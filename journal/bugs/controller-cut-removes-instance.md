# A controller that does not hear an instance takes it from every partition

**Found by** an independent model-run test of the core.

**Symptom.** Without a spare, the cut overloaded the other instance, which delayed packets by 10 to 21 s. That one's death then stopped all traffic.

**Cause.** The placement has only instances that report, and an assignment dropped every other one once the planned ones were warm.

**Fix.** While a segment lacks instances, a partition whose leader has an unheard one warm keeps its active instance and its standby.

**Test.** `UnheardInstanceTest.KeepsItsPartitionsAndTakesOverTheOthers`.

**Cost.** Such a partition is not balanced or moved until the cut heals, a spare arrives, or the instance is drained.
