# How tables reach memory

## Problem

The NAT, the scan detector and the rate limiter each cost 120 to 160 ns per packet for one or two
lookups. With `--workload connections`, `TimerQueue::schedule` alone had 12% of the samples, and a
standby took 710 to 880 ns per packet to apply deltas.

The figures below come from a copy of `bench --in-process` that tracks changes, applies each delta to
a replica and a standby, and sums thread CPU time: 1,000,000 flows in three partitions, batches of 256
packets, a new seed for each of three runs. The Zen 5 virtual machine had a load average of 30 to 60
on 32 vCPUs, and equal binaries differed by 40% between CPUs. From step 2 on, the two binaries of a
comparison therefore shared one CPU. Only figures within one row are comparable.

## Roofline

A random read in 512 MB of huge pages takes 271 ns alone, 47 ns among 8 that overlap, 27 ns among 16,
12 ns among 64 and 8.5 ns among 256. An `operator` packet needs about one row in all four functions
together, which is about 3.5 cache lines with its bucket, or 30 ns. One miss that overlaps nothing
costs as much as nine such packets, so the serial misses were the target.

A second measurement put 90 instructions between two prefetches. A miss then cost 31 to 56 ns,
against 8 to 12 ns when the addresses were collected first and prefetched in a tight loop. The
samples sit on the instruction after the prefetch, so presumably one that misses the TLB does not
retire until its page walk ends, and the reorder buffer bounds the overlap.

## Steps

Nanoseconds per packet for the four functions together, before and after each step:

| Step | Workload | Active instances | Standbys |
| --- | --- | --- | --- |
| 1. Inlined lookups, cache-line buckets, groups of 256, the timer tree, prefetching for expiry | `operator` | 1,089, 1,124, 966 to 833, 892, 733 | 169, 163, 145 to 111, 125, 108 |
| | `connections` | 2,156, 2,207, 1,693 to 1,118, 1,190, 1,185 | 832, 885, 710 to 469, 468, 467 |
| 2. The two latest slots, no store-forwarding stalls, shorter change headers | `operator` | 813, 855, 808 to 691, 829, 780 | 124, 129, 129 to 104, 126, 116 |
| | `connections` | 1,296, 1,216, 1,370 to 1,267, 1,210, 1,378 | 498, 505, 530 to 431, 456, 493 |
| 3. Prefetches in bursts, and of the next free rows | `operator` | 710, 952, 718 to 635, 864, 645 | 110, 133, 113 to 99, 121, 96 |
| | `connections` | 1,573, 1,230, 1,449 to 1,442, 1,133, 1,201 | 534, 443, 515 to 417, 342, 377 |

All steps together, with the filters of [ids-prefilter.md](ids-prefilter.md), took `operator` from 979,
1,065 and 927 ns to 658, 599 and 593 ns, and `connections` from 1,864, 1,988 and 2,127 ns to 908, 1,047
and 1,227 ns. Standbys went from 142 to 160 ns to 87 to 95 ns, and from 757 to 842 ns to 313 to 420 ns.

The parts of a step were not measured apart, because a change of `table.h` took about four minutes to
build. A store replica gained nothing from any step: it stays at 50 to 70 ns per `operator` packet.
It already prefetched, and the expectation that bursts would help it too was wrong.

## Timers

| Option | Why not |
| --- | --- |
| The indexed 4-ary heap (before) | Each level of a sift is a dependent miss, and another in the position array |
| A timer wheel | Reused slots leave outdated entries, so it needs either unbounded buckets or a linked list with two more misses for each removal |
| **Deadlines by slot, under an 8-ary tree of minimums** | Chosen. 9 B per row instead of 20 |

Scheduling overwrites one leaf and lowers its parents. The timers of the next millisecond are taken
breadth first, so their misses overlap, and only those enter a heap, which keeps the (deadline, key)
order. That is also the moment to prefetch the rows that their expiry handlers need.

The work in a batch is proportional to the timers in its time span. It cannot be bounded further,
because a timer must run before any later packet.

## Longest batch

Without a page fault, the third-longest batch of a function took 0.2 to 0.9 ms before and after, on
shared CPUs. Every longer one took 6 to 12 ms, in the active instance and the standby alike, and the
profile shows the kernel clearing a huge page (`init_pages_in_batches`) that the virtual machine had
returned to its host. The guess that these stalls were expiry waves was wrong for this harness: the
new timers did not remove them. Only faulting the heap in beforehand can.

## Delta bytes

The header of a row change had 8 bytes. With one mask bit for each word of the row it has 4 or 5.

| Bytes per packet | NAT | Scan detector | Rate limiter | IDS | Total |
| --- | --- | --- | --- | --- | --- |
| `operator`, before | 2.7 | 1.6 | 9.9 | 7.7 | 21.9 |
| `operator`, after | 2.2 | 1.5 | 8.6 | 7.1 | 19.5 |
| `connections`, before | 20.9 | 12.6 | 10.6 | 28.1 | 72.2 |
| `connections`, after | 17.3 | 11.7 | 9.2 | 26.1 | 64.4 |

A connection has 7 packets, so it went from 505 to 451 B. No deadline is written per packet. What
remains is exact state: a bucket's debit and counters, and a stream's position and last bytes.

## Open

- A new NAT mapping still waits for one miss, because its random port selects two buckets.
- A connection changes 14 NAT rows. The layout with the first flow inline in the mapping rows
  ([nat-state.md](nat-state.md)) would save some.
- In `--workload shared`, 7% of the samples wait for the slot allocator's bitmap in `erase_row`.
  Prefetching that word with the row, in tables that erase often, took the scan detector from 4.08, 4.08
  and 3.95 times the rest of the run to 3.89, 4.00 and 3.90. That gain of 3% was not kept. Skipping the
  lookup of refused flows while there are none had taken it there from 4.16, 4.14 and 4.09, and was.
