# Leaders move about 70 times a minute without a fault

**Found by** an independent model-run test on 60 one-core machines, whose hypervisor withheld 18% of the median host's time.

**Symptom.** In 12 minutes, 42 partitions changed their leader 840 times. The logs gave "descheduled" for 318 handovers and 266 switches of instance.

**Cause.** Work left a node that was 25 points worse than the best alternative, over 400 ms. Stolen time comes in bursts, so some follower was always 25 points better for a moment.
Each move was undone seconds later. The same noise gave most nodes a penalty, which barred them as alternatives to a node that was really slow.
A one-core machine also counted only stolen time, and so never noticed a stopped process.

**Fix.** `Slowdown::should_yield_to` expects of an alternative no less than the usual share of the nodes around it, or 25% if it has a penalty. The margin grows with that expectation, from 25 points
to the point where the alternative runs for twice as much of the time. A quiet cluster behaves as before. A one-core machine now counts stops too, and still no waits in its run queue.

**Options not taken.** A fixed factor of two never leaves a node that runs half of the time. Ignoring stolen time loses the gain of [slow-nodes.md](../slow-nodes.md#one-cpu-and-stolen-time).
Discounting a wait for the CPU up to the node's own CPU time would keep work on a saturated node that has one competitor.

**Test.** `StolenTimeTest`: six hosts with bursts of 2 to 55% moved work 12, 17 and 18 times in 20 s, and now never; a host that runs a tenth of the time loses its work within 1 s.
The bursts are a model, not a recording. `SlowdownTest.MeterOfOneCpuCountsAStopButNoWaitInTheRunQueue`.

**Cost.** Where nodes usually lose 18%, one that loses 43 to 59% keeps its work.
