# Spreading a failure, and the layout at the peak

## Problem

At 70% of the highest rate, a kill and a restart delayed packets by 45 to 400 ms. Each instance had one partition, so its standby needed more than a CPU.

Figures are from `bench --workload mobile` with 4 million flows and encrypted links, on 32 vCPUs of an AMD EPYC, without profile-guided optimization. Every run
was verified, and lost no packet. **Each is a single run, with trials of 3 s, and the host's speed drifted by up to 25% between runs.** So only large differences count.

## Standbys

I expected two partitions per instance to suffice. But the placement preferred instances to which a leader had a connection already, so both got the same
standby. A standby now minimizes what it would take over on the loss of the active instance, then of its domain, then of its host. A leader with many partitions
has up to 8 instances as peers, instead of 6.

After a failure, the instances that had taken over had the fewest standby roles, and so got the new ones with their snapshots. They now come last.

| Not built | Why |
| --- | --- |
| Instances that hold only standbys | One would follow the deltas of 14 partitions, at 7% of a CPU each |
| Ranking standbys by their number of active partitions | One instance with a partition fewer attracts every standby |
| `init` chooses the partition count from the nodes | It is permanent, and would depend on which nodes had started. `init` warns instead |

## Batches

| Partitions; flush interval | p50 / p99 at 2.09 Mpps, ms | At 2.68 | At 3.13 | Instance; store nodes at 2.38, ns |
| --- | --- | --- | --- | --- |
| 15; 1.2 ms | 1.8 / 2.9 | 2.2 / 3.2 | 2.6 / 5.3 | 3,596; 1,969 |
| 30; 1.2 ms | 2.1 / 8.0 | 3.1 / 277 | 8.7 / 235 | 4,553; 2,867 |
| 30, staggered; 1.2 ms | 1.5 / 2.5 | 1.8 / 79 | 2.5 / 33 | 4,280; 3,017 |
| 30, staggered; 2 ms | 2.2 / 3.5 | 2.4 / 4.2 | 3.0 / 18 | 3,573; 2,337 |
| 45, staggered; 2.1 ms | 2.0 / 3.3 | 2.3 / 4.7 | 2.7 / 96 | 3,911; 2,496 |

The balancer moved a partition in each of the last four runs. With cheaper functions and the changes below, on another host:

| Partitions; flush interval | p50 / p99 at 2.58 Mpps, ms | At 3.31 | At 3.68 | Instance; store nodes; generator at 2.94, ns |
| --- | --- | --- | --- | --- |
| 15; 1.2 ms | 1.9 / 3.1 | 2.4 / 3.5 | 2.6 / 4.4 | 2,965; 2,109; 1,085 |
| 30, staggered; 1.6 ms, with 0.4 to 1.3% of the CPU time withheld | 2.2 / 4.5 | 2.6 / 5.4 | 3.7 / 9.9 | 3,370; 2,582; 1,149 |
| 30, staggered; 2.2 ms | 2.5 / 3.9 | 2.9 / 4.5 | 3.2 / 5.5 | 2,894; 2,162; 1,058 |

**Two partitions per node cost about 1 ms of p99, or 5 to 10% of the highest rate.** I chose them, at 2 ms, for the failures. The CPU of a leader and its generator thread is
about 10% busier than an instance's. Leaders come in threes, and 18 of them with 12 instances would gain at most 5% by arithmetic, so the division stays at 15 and 15.

## Stalls

| Cause | Evidence | Remedy |
| --- | --- | --- |
| All partitions ran their deferred timers at the same multiple of 100 ms | An instance at 133,000 packets/s used 1 ms more CPU time in the first 10 ms of each interval | A phase per partition. In a later run at 196,000, no batch took 1.5 ms more than its packets explain |
| The balancer gave an instance a third partition | A node at 84% shed one to a node at 50%, which was at 89% once the rate rose: p99 512 and 944 ms | One of two partitions moves only for a gain of 20%. Only a unit test shows that |
| A dying process closes its sockets after its memory is freed | On a busy machine the connection ended 3 to 16 ms after SIGKILL, with at most 350 MB | A child holds the address space: 0.24 ms in one trial |
| The host | In 7 s each instance lost its CPU 0 to 9 times for over 1 ms, and for up to 7 ms | None |

Disk flushes were 0 to 7 per second in most steady trials, for all nodes together, which is too few for p99. `pause` instructions between polls, to leave a core to
its other hardware thread, made no difference that the noise allowed to see, and were not kept.

## Failures

| Longest delay, ms | Before the remedies for stalls, at 1.79 Mpps | After, except the balancer's, at 2.21 Mpps |
| --- | --- | --- |
| A store node is killed; then restarted | 29, 27; 39, 26 | 13; 14 |
| An instance is killed; then restarted | 12, 13; 9, 60 | 13; 12 |
| A host of nine is cut off; killed and restarted | 83; 52 | |
| A move of 20% | 9 | |

Both rates are about 60% of the highest.

## The store node's cost

It fits 1,050 ns per packet plus 180 µs per batch. A batch takes five TCP messages and one datagram from store nodes, in about six loop iterations. A leader writes 940 B per
packet: the records twice, and 94 B of results three times. On a busy Intel machine, of 2,400 ns per packet, the kernel took 860, AES-GCM 330, applying deltas on three replicas 300, copies 90, the
allocator 110 and the comparison of replicas 80. No other function exceeded 30. **The goal of halving that was missed.**

| Change | Gain |
| --- | --- |
| Deferred followers and standbys are updated every 8 ms instead of 4 | A tenth of the TCP messages, by count |
| A polling loop yields when idle, or after 200 µs, instead of in every iteration | Two context switches per iteration on a shared CPU. Not measurable in the noise |
| The comparison of replicas uses the widest vector instructions | At most 3%; not measured |
| A follower applies four entries per iteration instead of one | Not kept. Such iterations took a tenth of the time, mostly for the entries themselves. It also changed the schedule of `RecoveryLimitTest.PartialFaultOnASlowNetwork...` so that seed 2 took 1,558 ms, against a limit of 1,419. Without it, one of 60 seeds exceeds its limit too, by 41 ms |

Those iterations were missing from `busy_seconds`, and now count. The store nodes' figures of the second table are therefore not comparable with those of the first.

What remains is per message. Deferred entries could wait for the other partition's entry on the same connection, which would save an eighth of the messages.

## A collapse beyond saturation

At fcda2053, on a slower host, 3.3 Mpps had a p99 of 177 ms, and the next trials up to 1.4 s, even the last one at 3.0. That run logged 14 handovers by leaders that counted as descheduled.
My guess was that a generator with a backlog sent two partitions' bursts in one turn, which exceeded the 1 ms that a yield may take. It now sends one, and the limit is 2 ms. The two
undisturbed searches below overloaded the cluster repeatedly, and logged no such handover. The two changes were not measured separately.

In the same session, 18 leaders with 12 instances and 36 partitions had a p99 of 13 ms at 3.3 Mpps, and saturated the instances at 3.7.

## The published runs

These are the trials of up to 20 s in the searches of docs/performance.md, in order: Mpps, and p99 in ms. A failed one ends early.

| Run | Trials | Lines that the balancer logged |
| --- | --- | --- |
| af29a0e, first | No probe held 0.8, with 13 to 48% of the CPU time withheld. At 0.56 the kills' trial had a longest delay of 255 ms | 0 |
| c90d8221, first | No probe held 0.8, with 6 to 20% withheld. Once the host was quiet, 3.73 held for 2 s, and the kills at 0.56 cost 9 ms | 0 |
| af29a0e, second | 2.47: 27; **2.37: 4.0** | 0 |
| c90d8221, second | 4.73: 23; 4.54: 296; 4.27: 19; 3.86: 7.1; 3.29: 3.5; 3.56: 3.6; **3.71: 3.9** | 4 |
| af29a0e, third | 3.00: 7.0; 2.88: 6.7; 2.71: 143; 2.45: 117; 2.09: 3.6; **2.26: 4.1**; 2.35: 5.3 | 8 |
| c90d8221, third | **4.62: 5.0**; 4.81: 5.8 | 0 |

The second search of c90d8221 held 4.69 for 2 s after it had ended at 3.71. It was the only one of that commit with balancing moves, so those are the first suspect, also
with the gain of 20%. They may equally be the result of a slow vCPU. The next step is to alternate searches with `--no-load-balancing`.
