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

## Long runs

The history kept each `SharedOrder` entry as a 56-byte variant, and the verifier added 16 bytes to
sort it. Each batch logs one for each function that issues operations. At an estimated 120,000 a
second, half an hour is 216 million entries and over 15 GB, in vectors that grow by copying while the
run is timed. The entries of one partition, phase and shard now form a stream of varint differences,
about 4 bytes each, and a heap merges the streams of a shard.

`bench --flows 400000 --rate 500000` with a killed NAT instance, afterwards, on 16 vCPUs at a load
average of about 35:

| Packets | Rows | Peak memory | Verification |
| --- | --- | --- | --- |
| 12.0 million | 2.2 million | 1,507 MiB | 4.5 s |
| 49.5 million | 2.7 million | 1,598 MiB | 28.4 s |

No longer run was made. By the sizes of the digests, translations, events and entries, the history
grows by about 0.25 bytes for each packet, or 2 GB in half an hour at 4 million packets/s.

The time is that of executing the functions again: about 2 µs of CPU for each packet on that loaded
machine, with a flat profile. The 12 partitions took 1.7 to 2.2 s each in a run of 10 million packets,
and the pipeline stalled five times, so it should scale up to the number of partitions. With 24 on
their own CPUs, that is a third of a run at 4 million packets/s. Verifying during the run would hide
it, but would take those CPUs from what is being measured.
