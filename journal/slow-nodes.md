# Slow nodes, short pauses and hedging

Unless stated, figures are from `bench/fault_delays` on 8 pinned vCPUs of a machine with other load: `mobile`,
200,000 flows, three store nodes, three instances, six partitions and 0.9 Mpps. That is 70% of the 1.3 Mpps that
held for 1 s. Every run was verified.

## Problem

A node that ran for 5 of every 50 ms never reached the failure timeout, and kept its work. With `operator` at
0.5 Mpps, four seconds of that delayed packets by 2.6 s (store node) and 2.1 s (instance). Half of the time gave
0.36 and 0.33 s.

## Telling slow from busy

Only the last option was built (959f975).

| Evidence | Verdict |
| --- | --- |
| Queue length or batch time | Overload looks the same, and moving overload spreads it |
| The round trip of heartbeats | A busy node answers within 1 ms, and so, on average, does one that shares its CPU |
| `/proc/thread-self/schedstat` | It has the run queue, but not SIGSTOP or steal |
| Wall time, minus thread CPU time, minus sleep before the deadline | Chosen: one system call per millisecond |

The node smooths that share over 400 ms and puts it in each `Pong`, so all peers agree, and a new leader needs
no history. Work moves only to a node that is 25 points better and has no penalty. A node with a CPU quota looks
healthy once it is idle, so the penalty doubles, up to 16 s.

| Runs for | Longest delay in the first 2 s, per fault | In the next 2 s |
| --- | --- | --- |
| Store node, 10% | 881, 730, 641 ms | 13 ms, then twice under 5 |
| Store node, 50% | 49, 82, 98 ms | Under 5 ms |
| Instance, 10%; three runs | 5; 8, 11, 24; 15, 6, 6 ms | Under 5 ms in four of the seven; otherwise 19 to 41 |
| Instance, 50%; three runs | 7; 23, 49, 133; 6, 5, 14 ms | At most 5 ms in three of the seven; otherwise 20 to 522 |

**The first row shed 58,568 packets,** in the edge's overload control. A single earlier fault lost none. The
second run of each instance row shed 3,750 and 38,254. All these runs precede 768f200, which addresses one cause of
shedding; after it, three more faults of the first row took 641 to 849 ms and lost nothing.
Two instances carry the load of three at over 90%, so those rows also reflect the machine's other load.

That leader needs several of its 5 ms turns to verify its successor's links and to transfer. At first the
transfer timed out twice, and the delay was 1,055 ms; 015a98b gave it 500 ms. Followers could depose it sooner,
but they cannot tell whether they reach its edges, so a cut would make leadership oscillate.

**A wrong guess.** I wrote that load alone never deschedules a node. On 60 machines with one CPU, each with a
store node and an instance, busy nodes lost 30 to 69%. Work moved 152 times in 40 s, and p99 rose from about
110 to 541 ms. Such machines now measure nothing (bafd5d2). Larger machines with more busy processes than CPUs
can have [the same effect](bugs/contention-keeps-work-moving.md).

## Hedging

Sending every late batch twice would double the work of all instances whenever a shard's leader pauses or the
cluster is overloaded. So a late result only causes an extra heartbeat, which a busy or waiting instance answers.
Without an answer the standby gets the batches *instead*, and the paused instance later applies their deltas.
Only the batches in flight at the two switches run twice.

Every node was stopped for 10 ms about once a second. The table has p99 in ms, of alternating runs of 9 s.
None had a failover.

| Partitions per instance | With hedging | Without |
| --- | --- | --- |
| 2 | 8.1, 9.8, 10.4 | 11.3, 11.2, 11.1 |
| 1 | 11.1, 9.4, 7.8 | 11.7, 10.9, 11.7 |

The median and the longest delay did not change beyond the noise. The gain is small because a packet also passes
its partition's leader and two shard leaders, which have no substitute. A pause of 500 ms costs 5 to 14 ms. It
cost 73 to 82 ms once repeated faults had given every instance a penalty, so a penalty no longer prevents a hedge.
Those faults then cost 29 to 48 ms.

Hedging has two costs. One callback that takes several milliseconds looks like a pause, and now stalls the
standby too. And with one partition per instance at 70%, the standby is overloaded for as long as it has both.

On 32 vCPUs, with `operator` at 2.7 Mpps, the same pauses gave a p99 of 17.6 ms at 8ec9552, and 28.2 ms now.
Those single trials compare nothing: the trials just before them, without pauses, gave 43.0 and 25.7 ms.

## The pause that took 128 ms

One gap of 25 to 50 ms between any peer's answers raised every timeout of that node, up to 100 ms for 10 s,
and spaced its heartbeats. Four pauses then took 76 to 111 ms. Jitter now raises a timeout to at most 32 round
trips, which changes nothing on a fast network. The original run was not repeated with its commit, so this cause
is from the code and a simulated scenario.

A pause of a store node now took 64 ms on 32 vCPUs (`operator`, 3.3 Mpps, one run). On the small cluster ten
pauses took 73 to 86 ms, which misses the 75. There each store node also leads a shard, and detection alone takes
50 to 60 ms. I guessed that one partition then waits in the instance for another's whole backlog, and built a
deficit round robin over shard replies. It gave 71 to 92 and 63 to 80 ms, against 70 to 85 without, and was not kept.

## The longest delays

These are the ranges, in ms, of the first second of ten faults each. The noise is the machine's too.

| Fault | Store node | Instance | Target |
| --- | --- | --- | --- |
| Killed | 11 to 17 | 13 to 29 in one run; 17 to 91, with shedding, in a disturbed one | 20 |
| Paused | 73 to 86; 71 to 99 in an earlier run | Under 5 to 48 | 75 |
| Cut off | 67 to 94 | Under 5 to 66 | 75 |
| Planned move | | Under 5 to 85; five of ten within the target | 10 |

## Shards in turn

Seeds 81200451 and 81301286 found each failed link to a shard only after the previous shard had handed over. An
instance now checks all of them once any link to a store node is in doubt (c6e311e). An instance's failover and a
shard's handover can still follow each other if only large packets are dropped: 1 of 10,000 seeds exceeded 1 s.

Seed 81211191 offered about 80% of what its 1 MiB windows carry, so no protocol could drain 5 s of backlog in 3 s.
The oracle then allowed longer while the backlog shrank. [That was undone](bugs/shard-links-checked-in-turn.md).

## Not adopted: a short scheduler slice

A competitor ran on a random node's CPU for 100 of every 300 ms (`operator`, 0.4 Mpps, two runs each). A slice of
200 µs from `sched_setattr` lowered p99 from 10.2 and 10.1 to 5.6 and 5.2 ms for sleeping nodes, and hardly changed
polling ones (5.9 and 6.3 to 5.3 and 5.7). It was not measured for nodes that share a CPU.

## One CPU and stolen time

On 60 one-core machines the median host was 66% idle at 315,000 packets/s, and the p99 was still 59 ms. One partition had 87% of the late packets; the hypervisor
withheld 60% of its leader's time. Such machines measured no slowdown, because their own load deschedules their nodes. Stolen time has no such cause, so they now count that alone.

The builds alternated on the same machines, with a million flows and trials of 12 s. All runs were verified. The table has the p99 in ms.

| Packets/s | Before | With stolen time | The same, with a flush every 20 ms instead of 10 |
| --- | --- | --- | --- |
| 315,000 | 63, 48 | 28, 26 | 53, 35 |
| 1,000,000 | 91, 68 | 29, 39 | 102, 93 |
| 1,400,000 | 80, 86 | 43, 142 | 89, 146 |

In the trial with 142 ms, two generators lost 47 and 60% of their time. I had guessed that fewer flushes would mean fewer wake-ups and less stolen time; they only added delay.

The cost is movement: a node's penalty ends after 1 to 16 s, and its work returns. Among 414 hosts, 1,405 leaderships were handed over in about four minutes.
