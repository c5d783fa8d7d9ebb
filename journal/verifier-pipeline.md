# Scheduling the verifier

## Problem

The verifier must execute shared operations in the recorded order, in bounded memory and on all
cores. The simple form, which takes one batch through the whole chain before the next, deadlocks. A
cluster lets function k of a partition run ahead of function k+1, so the order at k's shard can
demand operations from a later batch while the current one waits at the shard of k+1.

## Design

Each partition is a pipeline of 256-record batches, in which each phase of each function advances by
itself. A shard runs in whichever thread submits operations to it. The shards of function k wait only
for functions up to k. So when nothing can run, the first function with queued operations names a
partition that must read further, and only that pipeline grows. If it has nothing left, the recorded
order is wrong.

## A wrong assumption: batch boundaries are free

Results do not depend on them, but progress does. A shard can log the complete-phase operations of
batch n before the process-phase operations of batch n+1. A verifier batch that spans both can never
finish. One-record batches do not help, because the timers before one record can belong to several
real batches. This was found on paper. Each `SharedOrder` entry now carries the end of its batch (16
bytes), and the verifier cuts there when the entry is from the complete phase.

## Pipeline depth

Growing only at a stall gives the least memory, but little parallelism: the order has long runs from
one partition, and the others wait with full pipelines. `verify` on 3 million packets in 12
partitions, three alternating runs each, including about a second to compile rules. The machine had
32 cores and a load average above 50, so the times are high and the recorded run had much skew.

| Depth | Wall time | CPU time |
| --- | --- | --- |
| 8 batches for each partition | 6.6, 5.3, 5.2 s | 10.3, 9.6, 10.0 s |
| 2,048 batches in total (chosen with more than one thread) | 2.9, 3.3, 3.1 s | 8.9, 7.7, 7.7 s |

## Live clusters

Timers keep issuing operations while the snapshots are read, so the snapshots do not form one cut.
The collector reads partitions, then shards, then events until no shard's order has a gap. The
verifier compares each group at its own snapshot and continues to the end of the events.
