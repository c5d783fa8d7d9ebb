# The work that suspicion causes in an overload

## Problem

`saturation_test` (816 partitions, 96 nodes, 500 packets/s, two CPUs) failed once: 8,520 stalled instances, and 45 s behind. It reproduces every
time if the nodes get one CPU for 24 s. In the simulator, `Network::share_cpus` gives all processes a common run queue. With a third of the CPU time that
the cluster uses when it is free, the batch rate fell from 1,316/s to 16/s.

Each timeout took "no answer yet" for a fault, and each reaction added work:

| Loop | Evidence |
| --- | --- |
| A batch waits 2 s for a busy shard, so its leader switches, and the standby sends the shard the whole backlog again | 5,871 such switches in one run |
| Probes, leader queries and heartbeats keep their rate while their answers queue | They were 90% of the simulated input |
| A busy node accepts a connection late, so its peer finds that it "delivers nothing", and connects again. Every partition on it fails over | 169 verdicts and 694 failovers in one run |
| A peer that waits for a CPU looks like a congested link, so its followers elect others | 17 verdicts and 298 elections in one run |
| The gateway examined each waiting partition every 2 ms, with three map searches | 25% of the one CPU |

## Rules

1. **Repeated work is at most an eighth of new work** (`ReplayBudget`). A hedge or a switch away from an instance that still answers needs a positive balance
   of its store node. Without one, switches come 1, 2, 4 and up to 16 s apart, so that a partition whose instances hang still tries the others.
2. **Time scales follow the queues.** A link's heartbeat interval and all its timeouts grow with its `QueueingDelay`. A wait is probed at an eighth of its length.
3. **Progress is no stall.** An instance that returns results, or whose shard answers other requests, keeps its partitions. Unread input, a handshake too, is no blocked connection.

## Results

Real processes, single runs on a busy machine. The nodes had one CPU from the 5th to the 29th second, in which 12,000 packets were offered.

| Build | Behind after 28 s | "Stalled" switches | Other failovers | Elections |
| --- | --- | --- | --- | --- |
| Before | 7,736 | 6,143 in 60 s | Not recorded | 355 |
| Rules 1 and 2, the handshake and the congestion verdict | 7,480 | 1,660 in 40 s | 34 | 29 |
| And the gateway's loop, and the busy shard | 4,722 | 1,153 | 170 | 167 |
| And stalls timed from a probe | 6,406 | 650 | 17 | 17 |

**One CPU still does not carry that load:** it forwards 45 to 60% of it, against 33%. The shard's leader got 0.7% of the CPU by `schedstat`, as did the median node, and
each was runnable for 99% of the time. The others' time is spread over the timers of 2,448 replicas, with no function above 1.3%.

Each part was switched off alone in the simulator's `SaturationTest`:

| Without | Result | Limit |
| --- | --- | --- |
| The queueing delay | 22 batches/s with a third of the CPU time | At least 329 |
| The busy shard's rule | 2,445 repeated batches behind an overloaded shard; 5,605 without any rule | 1,099 |
| The budget | 200 repeated batches while two instances pause in turn | 183 |
| The growing intervals of probes | No test fails | |

The simulated cluster keeps a third of its batch rate with a third of its CPU time. With a fifth it still stops until the CPUs return: Raft's heartbeats,
ten a second per follower and group, then take all of it. Heartbeats per pair of nodes instead of per group would remove that floor, and are not built. [Later measurements](starved-nodes.md) showed other causes.

With these rules, `saturation_test` failed once more, while other work kept the machine's load at 150: 72% of the packets had passed, after 482 switches.
Some partitions had waited for 42 s. From the code, each of them still sent the shard a probe every 1.6 s, which the shard logs: up to 510 a second, as many as the packets. That
interval now grows to 16 s while the shard answers other requests. One run on one CPU showed no gain from that: 5,721 packets were behind after 28 s.

## What failed

- **Dilating each node's clock** by its descheduled share was rejected on paper. A sleeping node's timers are late by its wait already, and a shard's leader that is merely busy is not descheduled.
- **A budget per partition** allows 816 first switches. One per node was kept.
- **Rule 1 alone** left most switches: idle partitions' ticks earn the balance, while every repeated batch goes to the one busy shard. Hence rule 3.
- A changing interval made the count of heartbeats wrong, so links looked lossy. The sent ones are now listed.
- Rarer probes made new batches look unprocessed, because only a probe's answer shows that. A stall is now timed from the first probe after the dispatch.
- With a capture clock nothing earns a balance, and the returns to preferred instances took 30 s (seed 4667). A return with no packet in flight is now free.
- The first estimate counted lost heartbeats, so two cuts in a row raised a link's timeouts for seconds.

## A partial fault on a slow network

With 15 ms of jitter, 3 of 160 seeds exceeded the bound of 1 s plus the normal delay, by up to 122 ms. Three steps followed each other: the verdict on the
active instance's connection, the verdicts on the other instances', and the followers' verification of their own links.

| Change | Least margin |
| --- | --- |
| A leader verifies all its instances' links once one probe is late, instead of at the first verdict | -22 ms in 400 seeds |
| And the followers verify theirs from the first verdict on | 103 ms in 800 seeds |

## A queue behind another partition

An overload of `connections` still made busy instances count as stalled. The partitions of a leader share its connection to an instance, and each could have 4 MiB in flight. With small packets that
is over 100 ms of work each, so a batch and its probe waited for more than the stall timeout. The standby then kept a third partition until the penalty ended.

| Option | Result |
| --- | --- |
| No stall while the instance returns results for any partition of the leader | A slow link also returns some. `SlowLinkTest.RepairEndsDespiteALongQueue` then exceeded its 15 s |
| The same, only if the instance reports that it is saturated | Needs a new field, and the queue stays as long |
| **At most 16,384 unprocessed records per partition** | Chosen. An instance that mostly waits for shards is exempt, because it needs many in flight |

With 12 partitions on three instances at 2.4 to 2.5 Mpps, on a busy machine, two trials each had 6 and 5 failovers before, and 0 and 0 after. On 32 vCPUs, the deepest overload of `connections`
had one; with the bound, a search that went as far beyond saturation had none. Five partitions on one connection can still exceed the timeout. A gateway's credit window keeps such a backlog at the
edge, so replays and benchmarks meet it first. The simulator has no processing times, so only `DispatchWindowTest` covers the bound.
