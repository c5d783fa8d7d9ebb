# A store node that resumes after a pause hands its partitions over

**Found by** a model-run test of a gateway with paused store nodes.

**Cause.** One long pause raised the node's descheduled share to nearly 100%, as lasting slowness does.

**Fix.** A single pause counts for at most 90 ms of that share, which is below the threshold. It still keeps work from returning for a second.

**Test.** `SlowdownTest.OnePauseOnlyKeepsWorkFromReturning`.

**Cost.** A node with long pauses loses its work at the second one, unless the first exceeds the failure timeout.
