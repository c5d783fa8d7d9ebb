# Stalls of 10 ms to seconds

## Problem

Probes of 1 s held 6.1 Mpps where trials of 20 s failed at 3.75, on delays of 13 to 126 ms. A soak test
once delayed a packet by 5.2 s. My suspects were heap growth and the balancer.

A preloaded library logged every gap of over 3 ms between two calls of `epoll_pwait2`, with the thread's
page faults and context switches. `perf record -k CLOCK_MONOTONIC` at 150 Hz then showed what ran on that
CPU during each gap. All figures are from 32 Zen 5 vCPUs. Heap growth was a wrong guess: of the first 90 gaps
in the trials, one had a page fault.

## Causes

| Cause | Evidence | Remedy |
| --- | --- | --- |
| The host | 32 loops that only read the clock had 206 gaps over 0.5 ms in 10 s, the longest of 16.7 ms | None |
| Other tenants | Two runs of the same code, minutes apart, cost the generator 752 and 380 ns per packet, and the IDS 710 and 450. Copies slowed most, so memory is the suspect | None |
| Kernel threads | Memory compaction ran for 60 to 163 ms on a node's CPU, with one context switch | A session per node |
| The balancer | It moved a shard's leader four times in 25 s, once onto the other shard's node, and swapped partitions of nearly equal rates | A shard takes its utilization along; a swap needs twice the gain |
| Catch-up | A returning standby or a loading instance worked for 40 to 50 ms per iteration | Pacing; heartbeats and writes within an iteration |
| One node with three partitions | Delays of 3.6 s, with that node 99% busy and its followers 8% | See below |

**Kernel threads.** I first blamed `sched_yield`. The cause is the autogroup: Linux gives a session one
weight, and divides it among the CPUs where it runs. In a test with 31 pinned loops and one competitor, a loop
that never yields waited 128.1 ms in the common session and 9.3 ms in its own. That is 32 ticks of 4 ms, and
it fits the unexplained 113 and 126 ms. One that yields waited only 12 ms, so it takes a backlog.
Instances that share a CPU, and the generator, are still in one session.

**Three partitions on one node** took three defects. A controller that was elected while a node was paused
adopted the counts of that failover as weights. The load meter attributed windows to the planned leaders while
others led, so the balancer moved a third partition to the node that had just got two back. And an overloaded
leader's deferred follower lags by exactly the size that ended "caught up", so leadership could not return to it:
6.6 s in one run. The first two are read from one log and the code. The 5.2 s of the earlier soak fits, but its
logs are gone.

## Snapshots

After a snapshot, nearly every changed row is in another page. A batch of 400 packets then copies megabytes, and
the leader copies the whole state within a few dozen batches.

| Option | Verdict |
| --- | --- |
| Fuzzy snapshots: send live pages, and let the later deltas repair them | Correct for instances, since deltas are idempotent word writes. But `recover` could pick a replica whose state is not yet one cut |
| An undo log of rows instead of pages | Exact, but a snapshot would no longer be a list of immutable buffers |
| **Defer deltas while copying is over its budget** | Chosen. No packet reads a replica's rows, so the change stays within one class |

A background fetch also ran without a pause on a fast link, and counted as overdue, with replies of 4 MiB, for
deltas that had been retained for the dead instance before it began.

My first version kept pacing when packets waited for the transfer. A review found that by reading: a stalled
instance's standby would have needed 7 s.

## Gains

The gain of each remedy is **not established**. The host changed more between runs than the code did: soak tests of
80 s at 4.4 Mpps had a median of 2.0 ms before the pacing and 3.9 ms after, which no fault explains. Their moves
took 123 ms before, and 61 and 48 ms after; their store restarts 248 ms before, and 544 and 455 ms after, in runs that
had the compaction stalls. Alternating runs of one move gave 62 and 122 ms before, and 84 and 23 ms after.
`final-measurements.md` has the figures from a steadier machine.

Three searches on the Zen 5 machine, at 1416d5e, met its host at its worst: the loops that only read the clock then had 995 gaps in 10 s,
of up to 24 ms. Two ended at 2.13 and 1.57 Mpps, and I stopped the third at 2.28, although one of its probes had held 6.4. Earlier,
a trial of 5 s had held 6.25 Mpps with a p99 of 2.38 ms, and the next one had failed. In the third search the balancer still
exchanged two partitions between replica sets.

## The rules as implemented at commit deb23283

Each partition has a replicated, ordered list of instances per segment. Its leader keeps them warm with a
snapshot and then committed deltas, and dispatches to the first healthy one. A new leader puts those on
its own host first.

| Event | What the leader does |
| --- | --- |
| A result is late, and an extra heartbeat gets no answer for 1.5 ms | *Hedges:* the standby gets the batches until the instance has caught up |
| The instance's [link](../docs/architecture.md#link-health) fails, or it is slow | Switches to the standby, and replays from the checkpoint |
| A batch is unprocessed for 250 ms without any result, or awaits a shard that has answered nothing for 2 s | The same |
| A preferred instance becomes warm | Switches at a batch boundary |
| Two instances crash or hang on the same batches | [Suspends that partition](../docs/guarantees.md#what-happens-in-each-failure) |

A switch repeats work. So a store node hedges, or leaves an instance that still answers, only while it has repeated at most an eighth
of its recent work, and otherwise at doubling intervals.
