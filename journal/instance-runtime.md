# The instance's cost outside the IDS

## Problem

At af29a0e the tables, deltas, timers, parser, executor and the three header functions took about 1,650 ns of a `mobile` packet, and the
goal was 600. All processes together held 2.4 kB per flow, and the goal was 1.6. **Neither goal is reached by the changes below.** The code
outside the IDS became 9 to 22% faster. Most of what the first profile showed under the tables' symbols was work for the IDS's idle
index and quotas, and ended with them.

## Method

A temporary program ran one partition of 4 million flows at its share of 6.4 Mpps: the live clock, progress records, waivers, deltas,
a standby and a replica, without sockets. It printed thread CPU time by part, and a hash of all actions and events, which no change below
altered. Instruction counts come from callgrind. *Busy* figures are from a shared Emerald Rapids machine at a load average of 30 to 90,
where they are about twice the others, and equal binaries differ by 10%.

## Result

An idle AMD EPYC virtual machine, 30 partitions, batches of 242 to 315, and 18 copies of the program at once. Each cell has three alternating runs
in ns per packet, from 228373dc to a4c6a2f7. The later commit also has a smaller IDS, which relieves the cache and the standby of `mobile`.

| | NAT | Scan detector | Rate limiter | Parser | Standby | Store replica |
| --- | --- | --- | --- | --- | --- | --- |
| `mobile`, before | 165, 172, 171 | 128, 135, 133 | 96, 101, 101 | 43, 43, 43 | 191, 209, 202 | 76, 83, 80 |
| After | 138, 141, 139 | 103, 106, 102 | 84, 86, 84 | 36, 36, 36 | 113, 113, 109 | 56, 56, 54 |
| `operator`, before | 162, 168, 171 | 110, 113, 115 | 90, 93, 96 | 39, 40, 41 | 97, 88, 86 | 38, 40, 40 |
| After | 149, 214, 155 | 99, 140, 103 | 82, 116, 83 | 32, 46, 33 | 81, 103, 84 | 35, 47, 36 |
| `connections`, before | 413, 413, 626 | 244, 261, 368 | 77, 82, 115 | 36, 37, 46 | 305, 276, 364 | 107, 103, 139 |
| After | 353, 420, 426 | 216, 260, 261 | 66, 80, 79 | 29, 32, 33 | 241, 271, 273 | 77, 91, 90 |

A copy that shared a core with another one was up to 40% slower in every part, the unchanged generator included. Relative to the generator,
`operator` and `connections` gained about 9%. A function's column includes its executor, prefetches, timers and delta.

## Each change

| Change | Gain by itself, per `mobile` packet |
| --- | --- |
| `prefetch_rows` only for the first packet of a train in each direction | 0, 16 and 16 ns in the three header functions and none in the IDS, less 4 in the parser (idle, by a switch, relative to the generator) |
| An executor loop that handles only packets; callback state in 32 bytes | 384 to 236 instructions |
| The complete phase skips records also in a batch with a progress record or a timer | 105 to 68 instructions |
| Masks of the tables with work, instead of visiting 127 tables several times per batch | `prefetch_free_rows`: 94 to 20 instructions. It is a cost per batch, so it counts most at light load |
| No unconditional write of `is_hairpin` and `is_replayed` | Each waited for the parser's 16-bit store to the same word: 54% of the samples of `parse_records`, or 20 ns (busy) |
| No original of a free row; one probe per erasure; a cached first free word | Not measured apart |
| The allocator trims its thread cache after 1 MiB instead of 64 KiB | With 4 MiB, in one pair of cluster profiles (busy): jemalloc from 76 to 58 ns in instances, and from 164 to 94 in store nodes |
| Buckets of 10 entries with 22 hash bits, and growth by 1.33 or 1.5 | 22 to 13 B per row. It costs time: with at most 4 entries per bucket instead of 6, which is 20 B, all parts were 0 to 5% faster |
| Pages without a header, in chunks of 512 KiB | A replica's heap exceeded the pages of `operator` and `connections` by 14 and 15%, before the allocator's 4 KiB per large page. By arithmetic it is now under 4% |

## What failed

| Attempt | Result |
| --- | --- |
| Comparing rows with masked AVX-512 loads | 88 ns against 65 with AVX2 (busy). The samples sat on the masked load, presumably waiting for the next row's cache line |
| Applying a change with `vpexpandq` and a masked store per cache line (61d3baea) | Standby 199 ns against 200, replica 101 against 102. It saves instructions and branches, but the time is in the misses |
| Reading the page directory while queueing a prefetch, which made the queue simpler (61d3baea) | Replica 175 ns against 149. I took the directory for cached: it has 5 kB. But every batch evicts it, and 62% of the loop's samples waited for it |
| 64 index segments also for a small table (61d3baea) | `filter_packet` 31 ns against 23: 16 more cold lines |
| `cache_oblivious:false`, to remove the allocator's padding | Debian 12's jemalloc rejects the option |
| No waiting for prefetched rows | The rate limiter of `connections` took 98 to 108 ns instead of 66 to 80 |
| No prefetch of free rows; none of later payload | Equal within 3% on the EPYC. They stay, as I did not measure them on Intel, whose L3 is slower |
| Prefetches between the packets' work, instead of bursts | In a microbenchmark on Intel they are free, against 11 ns per line. [On Zen 5](table-memory-access.md) they cost 3 times more, so it was not built |

## Trains

I expected one record and one lookup per train to be the large step. It is not. The lookups of a train already hit `Table`'s recent slots,
and the state changes per packet: the limiter's tokens, and the sequence numbers of the NAT and the IDS. Only the scan detector, and the NAT for UDP,
could repeat a result, which would save about 155 of over 9,000 instructions per packet. That needs a promise from each function, which the runtime
cannot check. A compact record would save at most 60 B of 278, and part of the parser's 36 ns, but the leader rewrites the time of each
record, and the edge finds a train only by parsing it. Neither was built. Trains therefore affect only prefetching, and so no result.

## Roofline

A profile of instances in a cluster (busy, `mobile`, encrypted, batches of 160, no PGO, at bcb19759) has 4,560 ns per packet. The IDS's own code and
libraries are 1,960 of them. The limits assume that machine's 1.5 instructions per cycle, or 0.27 ns each, and 11 ns for an overlapped miss.

| Cause | ns | Limit | Basis of the limit |
| --- | --- | --- | --- |
| NAT, scan detector, rate limiter | 454 | 190 | About 700 instructions with all calls inlined; now about 1,050 |
| Prefetch bursts, active and standby | 213 | 110 | 10 cache lines |
| Executor | 198 | 60 | 5 callbacks of 45 instructions |
| Insertions, erasures, blobs | 197 | 80 | 1.2 pairs, of which 1.0 are the IDS's pages |
| Originals and deltas | 123 | 50 | 1.5 rows of 120 instructions |
| The standby's changes | 98 | 40 | 1.5 changes of 100 instructions |
| Timers | 78 | 25 | 0.1 timers of 2 misses and 400 instructions, twice |
| Parser, checksums | 119 | 60 | 220 instructions |
| Kernel | 486 | 130 | One read and one write per batch, and 450 B |
| Cipher | 118 | 60 | 450 B at 8 GB/s |
| `memmove`, allocator, protocol, event loop | 520 | 100 | One copy of 450 B, and 10 µs per batch |

No symbol outside the IDS has over 2.6%. The last three rows are mostly per batch, so larger batches and PGO are the next steps.

## Memory

Bytes per flow, from the same program. The target site is one partition of 30, with 30 million flows of a million subscribers, 14 s after the opening.

| | Pages of one copy | Index, timers and buffers of one instance | Three replicas and two instances |
| --- | --- | --- | --- |
| `mobile`, 4 million flows, 04250072 | 966 with the allocator's rounding | 379 | 5,590 |
| With the smaller IDS and these changes | 406 | 151 | 2,330 |
| The target site | 282 | 111 | **1,630** |

The 282 B are the NAT's 84, the scan detector's 76, the limiter's 9 and the IDS's 113. The totals omit what each process needs anyway: rules, logs,
and a prefaulted reserve of up to 128 MiB, which for 33 processes is another 150 B. The next steps would be the NAT's second key in `tcp_deliveries`
(60 B in all), a one-word value in the scan detector (40 B), and timer bounds of 32 bits (25 B).

Loading pages and building the index takes 67 to 78 ns per row: 0.4 s for such a partition. Its 282 MB take 2.2 s at the pace of a background
fetch, so the pace and not the index bounds a repair.
