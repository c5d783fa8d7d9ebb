# Touching the heap before it is needed

## Problem

On a VM that returns free memory to its host, searches ended at 0.1 to 0.2 Mpps. A test program showed
why: the first touch of a huge page took 7 to 9 ms at the median, and up to 21 ms. A backlog needs new
memory, which deepens the backlog.

## What was built

A jemalloc arena that never shrinks, and a thread that touches pages ahead of it. By itself, at 1.2 Mpps
on 16 noisy vCPUs, it showed no gain: p99 was 9 and 16 ms before, 29 and 11 ms after. Three reasons
turned up.

- One CPU touches 250 MB/s, so the reserves were still empty when the timed part began. The benchmark
  now settles for 8 s.
- 33 such threads starved the CPU on which the generator's threads start, and the first packets were up
  to 1.4 s late. They now run at the lowest priority, and the clock starts once every sender is pinned.
- While one vCPU touched new pages, most of the others stalled for about 5.5 ms several times in 4 s;
  without it one of 31 did. So `--prefault` touches the expected heap before traffic starts.

Clang compiles an atomic addition of 0 to a fence and a read, which maps no page; the touch is a
compare-and-swap.

The gain of each step by itself is not established. The later runs on that VM had the leak described in
`releasing-actions.md`, and still showed delays of 30 to 200 ms.

## Open

Traffic stalls for about 300 ms, 60 s after the flows open, even at 1,200 packets/s. My guess: partitions
open at different speeds, the shard's time stops at that of the fastest, and most sources get one
deadline. `ShardExecutor::advance_time` has no bound on its work. It was not profiled.

## A repair outgrew the heap

After 4a33cc9f, the first three restarts of store nodes on a new machine [delayed packets by 1.1 to 2.7 s](fault-delays.md). A temporary patch logged each node's heap, and each prefault.
Three builds then had the same three restarts at 3.2 Mpps. Before the second and third, another process took all memory that the host had backed, until a first touch took 4.6 ms per huge page again.

| Build | Prefaulted; peak heap of a store node, MiB | Longest prefault | Longest delays, ms |
| --- | --- | --- | --- |
| Prefault on the shared CPU, as in 4a33cc9f | 575; 806 | 37.5 s | 107, 170, 134 |
| On the node's own CPU, sleeping for as long as each huge page took | 575; 809 | 8.4 s | 230, 23, 26 |
| And 384 MiB more (chosen) | 959; 829 | 8.5 s | 39, 32, 20 |

So a repair needs 230 MiB that nobody had touched: the survivors keep their logs for the missing follower, and copy the pages of their snapshots. A heap never shrinks, so only the first repairs pay.
The threads that touch ahead have the lowest priority, and 4a33cc9f put the restarted node's prefault on their CPU.

**The delays above 1 s did not recur,** so that they had this cause is an inference. It fits that they were the first three, and that they lasted about as long as a prefault of unbacked memory.
The patch's times were misaligned with the faults, so it did not show which thread touched the new pages.
