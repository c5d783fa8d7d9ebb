# A delayed pause request stops a resumed cluster

**Found by** the simulator, with seeds 310036604 and 310046385 at f1d1579.

**Symptom.** The cluster paused again 93 ms after `resume`, and stayed so.

**Cause.** A command repeats an unanswered request. The controller took a copy that arrived late for a new pause.

**Fix.** The request names the pause revision that its sender saw. The controller rejects it once that pause has ended.

**Test.** `PlannedStopTest.DelayedRepeatOfAPauseRequestStartsNoSecondPause`.

**Cost.** A `save` that races with another command's `resume` fails, and must be repeated.
