# Where the time of the main job goes, on many machines

The full size is 1,000 machines. **At most 500 were available,** so these runs have 414 hosts with 405 partitions, 81 generators, and three shard hosts
with 8 cores. Hosts and generators have one core. At 40 Gbit/s a host therefore has twice the load that it would have among 1,000.

The job is `mobile` with 4 million flows, encrypted links, the disk log and a flush every 10 ms. The build is 11b15dbd with the readiness rule
[below](#what-the-runs-found). The job is a stream, so "how long it took" is a packet's delay. The three trials at 6.25 Mpps lasted 20 s each, and were verified.

## Time and limit

| Delay, ms | Median | p99 | Longest |
| --- | --- | --- | --- |
| The three trials | 17.0, 15.2, 19.0 | 117, 73, 180 | 1,724, 591, 1,176 |
| At half the rate, which is a host's load among 1,000 | 13.8 | 45 | 327 |
| The limit | 6 | 6 | 6 |

The limit is three round trips in sequence, each of the network's lowest 2 ms: edge and leader, stamp, commit. It counts no batching and no work. Half of the flush
interval adds 5 ms; a shorter one costs [more packets](largest-cluster.md#packets-and-hops-of-a-batch) than a tunnel carries.

## Phases

These are for the oldest packet of each batch in the second trial, in ms. The last column has the mean among the batches above 100 ms, in each of the three.

| Phase | Median | p90 | p99 | Longest | In late batches |
| --- | --- | --- | --- | --- | --- |
| At the edge | 11.5 | 12.6 | 26.2 | 583 | **65, 104,** 15 |
| The edge's link, both ways | 1.8 | 4.7 | 18.9 | 370 | 31, 38, 8 |
| Gather | 0.3 | 1.8 | 4.1 | 150 | 2, 2, 1 |
| Stamp | 2.1 | 4.1 | 11.0 | 133 | 9, 6, 6 |
| Dispatch | 0.3 | 1.5 | 7.6 | 157 | 11, 9, 5 |
| Process | 0.5 | 1.0 | 3.1 | 83 | 7, 4, 10 |
| Shards | 0 | 0 | 12.6 | 102 | 22, 4, **91** |
| Commit | 1.8 | 3.8 | 10.0 | 103 | 8, 5, 8 |
| Release, with the disk | 0 | 0 | 0 | 13 | 0 |
| Whole | 18.9 | 28.3 | 62.9 | 591 | 156, 172, 143 |

By machine, half of the generators had all their outcomes within 155, 109 and 254 ms, 90% within 286, 217 and 387, and the last within the longest delay above.
So the long tail is 0.4 to 1.4 s.

## Shares of the machines' time

Each machine sampled `/proc` once a second. These are the means of the second trial, in percent of its core.

| Machine | Computing | Its sockets | Tunnel and interrupts | Disk | Withheld by the hypervisor | Idle, waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Host | 12: store node 5, instance 7 | 5 | 15 | 0 | 8; 23 at the 90th percentile, at most 63 | 53: the next flush, or a follower |
| Generator | 12 | 5 | 13 | 0 | 8; 21 at the 90th percentile, at most 66 | 56: the next flush |

The other 6% went to other processes, the sampler included.

## Why the last ones were last

They were on slower machines. No process failed, and partitions differ little in load. Each packet above 100 ms is assigned to the first machine of this
list that lost at least 25% of its time to the hypervisor in that second. That is a correlation: 11 to 18% of all machines met the condition in any second.

| Trial | Late packets | Its generator | Its leader | Another replica | A shard host | None |
| --- | --- | --- | --- | --- | --- | --- |
| First | 1.4% | 72% | 4% | 20% | 2% | 2% |
| Second | 0.5% | 86% | 6% | 5% | 0% | 3% |
| Third | 6.1% | 25% | 6% | 37% | 31% | 1% |

- **A slow leader** [gives its work away](slow-nodes.md#one-cpu-and-stolen-time), so leaders explain little.
- **A slow generator** stands for a slow gateway. Nothing in the cluster can repeat its work.
- **A slow shard host** delays everyone. In the third trial it lost 30% of its time, and the spacing of requests turned its round trip into waits of 90 ms.

So the machines mostly waited, and the tail is the slow ones'. [The shards' part](shard-routes.md#shards-on-the-path-of-batches) was examined later.

## What the runs found

| Finding | Cause | Change |
| --- | --- | --- |
| The first cluster was never "ready" in 300 s, although all groups ran | The check needed one status with all 409 groups redundant and on their planned instances. Some leader was always changing. `init`, `scale` and `move` waited likewise | Each group must have been so at some time (`ConvergenceTracker`). The next four starts took 2 to 9 s |
| The spacing delayed requests far below its rate | It applied to each pair of writes, although it must bound only their mean | Up to four writes pass at once. That has not run on 500 machines |
| A domain's cut delayed packets by 2 to 5 s, and one partition by 9.4 s | The cut took 10 s to reach all machines. Meanwhile instances reached their old shard leader, but not the new one. With 414 clients their checks are 1 s apart, so the stall timeout of 2 s found it. The backlog then drained slowly on hosts that had two partitions and 50% of their time | [Probes and a relay](shard-routes.md) |

Three more waits needed one instant at which the whole cluster had converged. They now have that rule too:

| Wait | Now | What keeps it safe |
| --- | --- | --- |
| Scaling in | Each partition has converged at some time during the low load | The load is the peak of that whole time |
| The balancer | Each group has converged since the placement last changed | A node that gained or lost a partition in the last three windows, or has an unconverged one, neither sheds nor takes load |
| `restart` | The same, after 10 s without such an instant | Every group must still be redundant in the very status that permits the next step |

Changing the balancer's condition alone would have done nothing. Any move also restarted all its measurements, a partition without a leader prevented a sample, and such a partition made the configuration count as inactive.

## The questions of the second series

1. Is a domain's gradual cut now found within 1 s, on machines whose cut really takes seconds to spread?
2. Do the bursts of shard requests and the count of stolen time bring the p99 at 40 Gbit/s under 100 ms?
3. If 1,000 machines are available: do readiness, the fault schedule and the three cases hold with 831 clients of each shard, and which rate is the peak?

## The second series

1,000 machines were refused again, so the layout is the same. The build is d538e5e9, with the [routes to the shards](shard-routes.md). These are all three runs; each was verified.
**These machines were faster:** the median host lost 2% of its time, and the one at the 90th percentile 15%, against 23% before. The earlier build did not run on them, so the comparison does not separate the two causes.

| Mpps | Median | p99 | Longest, ms | Lost |
| --- | --- | --- | --- | --- |
| 6.25, three trials of 20 s | 13.2, 13.1, 13.2 | 41, 36, 62 | 443, 238, 426 | 0 |
| 6.25 for 110 s, with ten power losses, a 20% move and a domain's cut of 20 s | 13.0 | 50 | 1,606 | 0 |
| 15.6 for 20 s, or 100 Gbit/s | 17.0 | 119 | 1,566 | 0 |
| 20 for 15 s | 19.3 | 317 | 3,067 | 0 |
| 25 for 15 s | 25.7 | 2,416 | 4,798 | 0.07%, before the stamp |
| The limit | 6 | 6 | 6 | |

With faults, the longest delay was 514 ms during the power losses and 855 ms around the move. The cut took 6 s to reach all machines, and two of its seconds exceeded 1 s: 1,313 and 1,606 ms. It was 9.4 s before.
The last two trials ended 1.5 and 2.2 s late, so they are above the rate that the slowest machines sustain.

| Phase at 6.25 Mpps, second trial, ms | Median | p90 | p99 | Longest | In late batches of the three trials |
| --- | --- | --- | --- | --- | --- |
| At the edge | 11.5 | 12.1 | 16.8 | 192 | **63, 63, 98** |
| The edge's link, both ways | 1.5 | 3.7 | 12.1 | 214 | **67, 43, 53** |
| Gather | 0.1 | 0.6 | 2.2 | 56 | 1, 1, 1 |
| Stamp | 1.8 | 3.3 | 7.1 | 84 | 5, 7, 4 |
| Dispatch | 0.2 | 0.7 | 3.5 | 81 | 2, 3, 1 |
| Process | 0.5 | 0.9 | 2.0 | 81 | 2, 2, 1 |
| Shards | 0 | 0 | 9.4 | 56 | 2, 1, 2 |
| Commit | 1.5 | 2.9 | 6.6 | 88 | 4, 4, 3 |
| Whole | 17.8 | 24.1 | 39.8 | 238 | 146, 126, 164 |

| Median machine, percent of its core | Computing | Its sockets | Tunnel and interrupts | Disk | Withheld: median, p90, most | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Host at 6.25 Mpps | 12 | 4 | 14 | 0 | 2, 17, 42 | 60 |
| Generator at 6.25 Mpps | 11 | 4 | 11 | 0 | 2, 15, 43 | 63 |
| Host at 15.6 Mpps | 17 | 7 | 19 | 0 | 3, 17, 57 | 43 |
| Generator at 15.6 Mpps | 17 | 7 | 19 | 0 | 1, 32, 49 | 49 |

The shards no longer set the tail: they take 2 ms of a late batch, against up to 91. So `call_ahead` was not built.

**What stands in the way.** At 6.25 Mpps, 84 to 92% of a late batch's time is at its generator or on the link to it. At 15.6 Mpps a tenth of the generators had at most 20% idle time, with a third of their time
withheld, while the median host was 43% idle. So the slowest generators bound both the tail and the peak, and the cluster cannot repeat their work. The cut's remaining 1.6 s was not traced.
