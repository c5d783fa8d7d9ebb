# Work keeps moving if it makes every node slow

**Found by** [a run on machines with too few CPUs](../slow-nodes.md).

**Symptom.** In the simulator, one partition changed its instance 9 times in 40 s.

**Cause.** A busy node was compared with an idle one, and an idle node is never descheduled.

**Fix.** `SlowdownHistory` keeps each node's lowest descheduled share while it last had the work, and compares with that
for 60 s. One pause does not raise a minimum. Work stays for 1 s before it returns to a node with a penalty, so that the
new node is measured. Leadership follows the same rules.

**Test.** `DelayTest.WorkStaysIfItMakesEveryInstanceSlow`, `LeadershipStaysIfItMakesEveryReplicaSlow` and
`OnePauseOfTheStandbyKeepsNoWorkOnASlowInstance`.

**Cost.** If only the alternative's contention ends, work can stay on a slow node for up to 60 s.
