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
