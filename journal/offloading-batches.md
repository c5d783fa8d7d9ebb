# Evening out the instances

## Problem

`mobile` fails its limit while the mean instance is 70% busy, and late batches wait in an instance's queue. **Nothing below was kept.**

The figures are from 32 vCPUs of a Zen 3 host, without PGO, in single unverified trials of 1.5 to 3 s. That host withheld 0.5 to 14% of the CPU time during `mobile`, so its
latencies compare only roughly, and a gain of 5% would not have shown.

## More work, or a slower vCPU

Both. The leaders traced every batch at 3.2 Mpps, with 1.6% withheld.

| Of 15 instances | Least | Median | Most |
| --- | --- | --- | --- |
| Thousand packets/s | 201 | 212 | 235 |
| ns per packet in the functions, over 3 s | 2,590 | 2,910 | 3,350 |
| The same in one typical instance's intervals of 50 ms: 5th, 50th and 95th percentile | 2,570 | 2,920 | 3,590 |

The first row is fixed by the subscribers, and the last changes faster than the controller measures. In `connections` the instances differ by 63 to 86%, and in `small` by 61 to 92%.

**The idle time is not free capacity.** At that rate the instances were 75% busy and at most 83, and the leaders' CPUs 72% and at most 77. Even instances therefore
gain 7% before the leaders limit the rate. The published rates are already 87 to 91% of their saturation rates.

## A standby runs some of the batches

A standby is warm, and each batch is run once and followed once whichever instance runs it. So the two can swap roles whenever no batch is uncommitted, at no
cost in theory. Instances report their utilization of the last 30 ms, and an integral controller sets the standby's share. If the previous batch is still in flight, the
next one is *held* until its commit. Commit 0044fbcf has the prototype.

| Variant | Result |
| --- | --- |
| The controller alone | It evens the utilizations: a mean of 82% and at most 85, against 89 and 98, at 3.63 Mpps. The median delay was 10.6 against 11.9 ms, with about 6.6% withheld in both |
| It also switches after a wait of 1 ms, `small` at 8.9 Mpps, under 0.5% withheld | Busiest instance 76% against 84, but **p99 4.4 ms against 3.6** |
| The same at 10.25 Mpps, at most 1% withheld | **Median 5.2 ms against 2.6;** a packet cost 6% more |
| The same, saturated `mobile` | The instances were 82% busy against 89: a held batch idles both |
| In the simulator, one instance at 120% and two at 50% | Delays grew to 280 ms, although 62% each would carry the load |

I had expected that two queues beat one. But a hold collects a backlog, the switch gives all of it to one instance, and that instance then looks like the busier one. The backlog
moves back and forth and grows. A batch that arrives out of turn also collides with the standby's own two partitions, which otherwise never wait for each other. One small run
with constant switching was verified, so the swap itself is sound.

Lending only single batches, and only without a backlog, cannot form such a convoy. It was written and not measured.

## Other options

| Option | Result |
| --- | --- |
| Phases of flushes that separate an instance's partitions | They are already 1 ms apart in all 15 instances |
| Pair heavy partitions with light ones | Not built. It removes the first row, and so gains at most 7%. An exchange loads two caches under load, and can give both partitions one phase, which costs a batch 0.7 ms |
| A 16th instance, with the shards on the controller's CPU | 30 partitions cannot use it without shared batches. With them the instances were 62% busy against 66, and the leaders' CPUs the limit |
| Flush intervals of 1.6 and 2.3 ms; turns of 40 µs; `lfence` and `rdtsc` between polls | No difference that the noise allowed to see |
| Sleeping instead of polling | Store nodes 3,010 ns per packet against about 2,400 |
| 12 leaders and 18 instances for `connections` and `small` | Not measured. By their costs it gains 4 to 9% |
