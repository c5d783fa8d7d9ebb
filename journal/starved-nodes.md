# Nodes that wait for a CPU

[A later design](bounded-timeouts.md) replaces rule 1, and closes the open case.

## Problem

`saturation_test` (816 partitions, 96 nodes, 500 packets/s, two CPUs) failed when other work took a part of its CPUs. [Earlier rules](suspicion-under-overload.md)
had bounded the repeated batches, and blamed the rest on Raft's heartbeats. Measurements showed other causes.

- With eight CPUs the cluster uses 2.3 of them, so the test is always saturated. Every store node is then runnable 99% of the time, and gets an equal share.
  The shard's leader got 0.5% of a CPU, like a node without work.
- The collapse began after 20 s, when the scan detector's first timeouts reach the shard. Its leader then logged up to 2,500 probes and 4,500 other repeats or later
  attempts in 4 s, and had 19,700 uncommitted entries.
- A starved collector looked silent to one node after another, which caused 233 handovers in one run.
- In the simulator, with a third of the CPU time, 5 packets/s passed although 500 batches/s did. The old test counted only batches, most of which were ticks.
  Raft's empty appends were 8% of the input.

## Rules

1. **A node that keeps waking late dilates its time** (`PauseFilter`), by its usual delay over 5 ms, and at most 16 times. That stretches every heartbeat, tick, probe and
   timeout alike, and the sleeps between them. Reports to the controller, and the time of packets, keep the host's time.
2. **After a commit of over 1 s, a partition closes no small batch until the previous one commits** (`BatchPacer`). A shard pays per batch.
3. **A request is not probed while the shard answers earlier ones** (`ShardBacklogs`). This replaces the probe interval of 16 s for a busy shard.
4. **A leader logs no probe of a request that it has yet to answer** (`UnansweredRequests`).
5. **A slow reader of events causes a handover only after 1 s** of a failed link.

## Results

The test's traffic for 40 s, with all processes on one CPU that other work hardly used; for 0.6 CPUs, a spinning process shared it. The cells are the packets, of 20,000, that
were still missing 20 s after the last was sent. Each number is a run. The runs of one column ran side by side, at a load average of 250 to 700 on 32 CPUs.

| Rules | 1 CPU | 0.6 CPUs, first round | Second | Third |
| --- | --- | --- | --- | --- |
| d4e28408 | 2,678 | | | |
| 5 only | 2,568 | 8,003 | | 10,252 |
| 2, 3, 5 | | 6,536 | | |
| 2, 3, 4, 5 | | | 2,000 | |
| 1, 2, 5 | | 2,261 | | |
| 1, 2, 4, 5 | | | 2,924 | |
| 1, 2, 3, 5 | 0, after 11 s | 0, after 20 s | | 157 |
| All | **0, after 8 s** | | 1,949; 2,567 | 0, after 20 s; 2 |

The second round shows that 0.6 CPUs are not always enough. There the gateway took 40% of the CPU time, because each of its turns visits all 816 partitions. That is the next step.
Switches away from "stalled" instances fell from about 470 a run to at most 29. Rule 2 alone, in an earlier form, raised the rate after the 20th second from about 220 to 430 packets/s.
Rule 5 lowered the changes of leader from 125 to 300 a run to under 60, in separate rounds.

In the simulator with a third of the CPU time, packets now wait under 200 ms; before, the wait grew without a bound. With a fifth, traffic still stops: the edge's share is then
270 inputs a second, and the event reader's queries take a third of the store nodes' input.

## What failed

- **One Raft heartbeat per pair of nodes** was not built. It would remove under a fifth of the input, and a leader's replica is polled every 100 ms for its ticks anyway.
- **Counting only a part of each delay,** without longer sleeps, fixed the simulator's case but not the real one: all nodes stayed runnable.
- **Queries that back off by the delay of their answers** gained nothing beyond the noise in either. An overloaded node reads queries first, so they show no delay.
- **Holding batches once one has waited for 250 ms** worked as well as rule 2, but changed what a single stall does, and five simulator tests failed.
- A first form of rule 2 measured its second in dilated time, and so never applied.

## Open

A shard whose three voters can handle only four fifths of their input carries 20% of the packets (`ShardOverloadKnownIssueTest`). Those nodes are busy and not descheduled, so rule 1
does not apply. They read heartbeats and queries first, which then take half of their time and show no delay. The other messages wait for seconds in one queue, Raft's too, and
elections follow. A saturated node would have to name a longer heartbeat interval, as clients do. That would also slow the detection of failures at the highest rates, so it needs measurements there.

## Runs on a busy machine

The load average was 100 to 280 on 32 CPUs, and these runs also shared their CPUs with each other.

| Run | d4e28408 | d538e5e9 |
| --- | --- | --- |
| `scripts/fault-matrix` | 199 of 201: `leader-slow_uplink` took 1.1 s, and `all-all-loss_burst` 1.15 s | 200 of 201: `leader-slow_uplink` took 2.9 s |
| That case alone for 5 s, five times side by side, at a load of 60 to 130 | 0.41 to 0.43 s | 0.39 to 0.44 s |
| The soak of [40,000 packets/s](bugs/soak-resident-memory-grows.md) | 30 minutes on eight CPUs: 597 faults, no loss, flat, at most 731 ms | **Failed** in 15 minutes on four: verified, but 315 s behind, with 8.5 million packets unsent |
| 80 s of it on eight CPUs, side by side | No loss, at most 130 ms | No loss, at most 440 ms |
| The gateway's probe storm on eight CPUs | Failed in its one run, with 4.6 s | 6 of 10 passed; the others took 1.5 to 2.2 s |
| On four CPUs | | 5 of 7 |
| The event reader's storm | | 8 of 8 |

In the failed soak, packets waited 104 s on average in the generator, which was busy for 720 s, and about 0.1 s in the cluster. So the generator probably lacked a CPU; the older commit was not run in that setting.
The gateway's failed storms on eight CPUs forwarded their packets, and had delays above 1 s before the fault too. The one that was read had about 25 switches a second away from "stalled" instances, which held 96 partitions each.
By the code, a descheduled node gives no verdict of congestion, which would explain `leader-slow_uplink`. None of these was repeated in full on a quiet machine.
