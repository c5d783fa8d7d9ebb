# Bounded timeouts, and less work in a queue

## Problem

A late answer stood for death, a bad link and load. Each false suspicion had added a factor to the timeouts, and they multiplied. Yet the queue of a busy node was invisible, because it reads heartbeats first.

## The oracle

`UniformLoadTest` loads all nodes of a simulated cluster, at levels 1 to 20, in three ways: each process has its own CPU, all share one, or other programs make them wait. The load alone must move nothing.
One further fault may add 1 s to the longest wait. CI runs three of the twelve loads; `--gtest_also_run_disabled_tests` runs all.

## Rules

1. **Queues, jitter, wrong suspicions and a node's own waits together raise a timeout at most tenfold.** No clock is dilated.
2. **The probes of a connection show the queue.** One that is late while bytes arrive counts at once. Heartbeats, the probes of instances, Raft's probes and its votes all slow down by that delay.
3. **A starved node sheds idle work:** it sleeps as long as it waits, ticks less often, and gets a third of Raft's heartbeats.
4. **Slowness moves work by comparison.** Followers replace a leader whose connection is three times as slow as theirs, whatever the cause. A lossy gateway link needs a follower whose link is measured.

## What each step gave

The share of the packets that an overloaded shard passed, in five seeds:

| Step | Percent |
| --- | --- |
| Before | 20 to 32 |
| Heartbeats follow the delay of *answered* probes | 10 to 26 |
| And of late ones; Raft's probes and votes wait; fewer relayed notices | 32 to 96 |
| And a confirmed leader's query interval grows by a quarter, not a thirty-second | 91 to 97 |

With a third of its CPU time, a cluster of 96 partitions had these batch rates and waits, in four seeds. Its normal rate is 1,316, most of which are ticks.

| Without the dilation, and with | Batches/s | Longest wait |
| --- | --- | --- |
| Nothing else | 351 to 377 | 4.8 to 5.2 s |
| Fewer Raft heartbeats and instance probes | 368 to 398 | 3.8 to 5.1 s |
| And a third of the connections' probes | 735 to 768 | 0.17 to 0.37 s |
| And fewer ticks | 365 to 402 | 0.11 to 0.19 s |

## What failed, or was not built

- **The delay of answered probes** comes too late: two answers take as long as the queue needs to grow to seconds.
- **Spacing batches by their measured latency** changed nothing, for the same reason.
- **A responder thread** was not built. It would get no CPU either while its process is throttled, and a paused process must look silent.
- **The factors for jitter, distance and wrong suspicions** stay, below the bound. The oracle showed no fault of theirs.

## What is left

- The oracle's full matrix passes 117 of its 120 cases. The others add 1.0 to 2.4 s. In two, every process runs for at most a tenth of the time; in the third, a backlog of over 2 s precedes the fault.
- With a fifth of its CPU time, a simulated cluster still forwards almost nothing (`StarvedClusterKnownIssueTest`).
- A real store node that is stopped for 45 ms of every 50 delayed packets by 0.36, 0.49 and 0.81 s, against 0.12, 1.4 and 1.8 s before. Those were single runs at a load average above 150 on 32 CPUs.

## Why a test depended on its seed

`OverloadedShardCausesFewRepeatedBatches` repeated 36 to 540 batches. The queue outlasted Raft's election timeout, and the votes then timed out in it. Each partition that waited 2 s without a reply of the shard switched its instance.
So the count followed the length of a random series of failed elections. Without those elections, the seeds that were run repeat none. That overload no longer builds a backlog, so the test now halves the capacity again.
