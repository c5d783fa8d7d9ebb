# Structural changes for one machine

## Problem

`mobile` should hold 1.4 times the rate of 290a17b4 on 32 cores. Four changes were estimated at 15 to 23% together: dispatch before logging, standby deltas in idle time, another split of the CPUs, and even partitions.
**They gain 7% together. With the best split of the CPUs none gains 6% of the rate, and none was kept.**

## Method

Hosts differ by 30% and drift within minutes, so one cluster switched between the variants, through a file that all processes map. Each variant had a staircase of trials of 0.8 s: 3% up after one that held, and 3% down after one that failed.
The variants took turns, and *rate* is the mean of a staircase. Busy times are medians of trials at 3.2 Mpps in between. The machines had 32 AMD EPYC vCPUs, and the builds no profile. **These trials were not verified**, and short trials
hold more than those of 20 s. I estimate the resolution at 2%.

The branch `experiment-pipeline` (8633200f) has the first two tables' switches and `scripts/experiment-run`, and `experiment-pipeline-output` (d932c7eb) the third's.
Two further runs gave nothing: in one the host withheld up to 15% and no staircase converged, and the other's summary was lost to a timeout.

## Results

| 15 leaders and 15 instances; 24 trials each | Rate, Mpps | Gain | Instances; generator; store nodes, ns |
| --- | --- | --- | --- |
| Unchanged | 4.73 | | 2,311; 809; 1,558 |
| Dispatch before logging | 4.91 | 3.8% | 2,228; 814; 1,313 |
| Standbys and followers apply deltas in idle time | 4.91 | 3.8% | 2,324; 812; 1,597 |
| Both | 5.08 | 7.4% | 2,228; 806; 1,332 |
| Both, and equal rates for all partitions, which bounds any pairing | 5.00 | 5.7% | 2,251; 815; 1,323 |
| Both, and flushes of 2.5 ms | 4.66 | −1.5% | 2,190; 821; 1,276 |

| 12 leaders and 18 instances; 23 trials each | Rate, Mpps | Gain | Instances; generator; store nodes, ns |
| --- | --- | --- | --- |
| Unchanged | 3.95 | | 2,492; 854; 1,738 |
| Deltas in idle time | 3.90 | −1.3% | 2,510; 878; 1,794 |
| Both | 4.68 | 18% | 2,616; 888; 1,506 |
| Both, and flushes of 2.5 ms | 4.73 | 20% | 2,553; 886; 1,410 |

| 15 and 15 on a slower host; 32 trials each | Rate, Mpps | Gain | Instances; generator; store nodes, ns |
| --- | --- | --- | --- |
| Unchanged | 3.54 | | 3,128; 1,022; 2,049 |
| Standbys alone apply deltas in idle time, up to 2 MiB behind | 3.59 | 1.4% | 3,104; 990; 2,040 |
| A result leaves before the next batch of a backlog runs, not up to 1 ms later | 3.53 | 0 | 2,986; 1,018; 1,991 |
| The generator's burst includes the packets that become due during it | 3.62 | 2.3% | 2,996; 1,020; 2,066 |
| All three | 3.67 | 3.7% | 3,063; 1,018; 2,104 |
| All three, up to 8 MiB behind | 3.72 | 5.1% | 3,040; 1,025; 2,116 |
| All three, and flushes of 1.6 ms | 3.69 | 4.2% | 3,116; 1,066; 2,352 |

The third table's changes are complete, with tests, on the branch `experiment-standby-deltas` (3bdd8ed6). With them, three verified runs at 3.6 Mpps killed a store node and an instance, and lost nothing.
Their longest delays were 66, 28 and 26 ms. A standby that is behind takes over later, and the burst changes only the benchmark.

## Dispatch before logging

It is the only change that saves CPU time: 7% of the sum, and 16% of a store node's. That becomes rate only where the leaders are the limit, and the split of 12 and 18 did not beat 15 and 15.
**It is the next step once the instances are a tenth faster.** Between hosts it would also save a round trip and the log's payload. The prototype survives no change of leader. A real one needs:

- An entry of protocol 8 with a stamp and its results. Any other entry, a late result and a handover must first log the open stamps with their packets.
- A cache that is discarded unless the next leader's log has its batches. After a leader's crash, the partition then has no standby until a snapshot has loaded.
- A term in each result, because a leader that is elected again can give the same index to another batch.
- Shared operations that wait for their stamp, which takes two more messages.
- No answer to the API from a cache with unlogged batches. It could name a lease that never commits.

That gives up the rule that no function sees an unlogged choice, on which the other proofs rest.

## Small items

These are from `perf` on three leaders at 0.64 Mpps, on a busy Xeon, as means of four runs. A packet took about 4,700 ns, so even the whole of each item is at most 2% of it. None was built.

| Item | ns per packet |
| --- | --- |
| Summing and copying the generator's payload | 54 and 41, mostly cache misses that one pass has too |
| All copies in the store node, of which a frame's assembly is a part | 56 |
| Learning the owners of flows | 26 |
| Merging actions, on all three replicas | 28 |
| One ciphertext for the follower and the instance | About 30 of the cipher's 283 |

The rest of a store node's own code is about 400 ns in hundreds of symbols, few of them above 10 ns. I suspected misses of the instruction TLB. With the program's code in huge pages, three simultaneous pairs of clusters differed by −1 to +2% in the store nodes.

The same profiles show no [cost of the bug fixes](cost-of-the-first-bug-fixes.md) in the store nodes, and about 20 ns in the edge's queues. The sums of four alternating runs were 3,860 to 5,434 ns for 4a32e421, and 4,552 to 5,573 for 290a17b4.

## What stands in the way

Both roles are within about a tenth of their limit. With 15 leaders, nearly every failed trial was late in dispatch; with 12, most were late in the commit, at a rate that scales to 4.9 Mpps for 15.
Equal partitions gain nothing, and neither does a shorter flush interval, so I infer that the slowest vCPU fails a trial. A rate of 1.4 times needs over a quarter less time in both roles. Dispatch before logging
gives the leaders' CPUs a tenth, and no other item of theirs can give 3%.
