# Compute cost per packet

## Problem

In a cluster the intrusion detector's instances are the bottleneck, at about 1,100 ns per packet. In
`bench --in-process` with 400,000 flows, `GramFilter::find_candidate` had 18% of the `cpu-clock`
samples of the whole chain, `find_row` 6%, `memmove` 4% and XXH3 3.6%.

All figures here come from a Zen 5 virtual machine with a load average of 20 to 57 on 32 cores. The
same binary took 379 to 488 ns per packet in the detector in three simultaneous runs, and the
unchanged functions were up to 85% slower in the runs of the new binary that followed. Those runs
therefore show no end-to-end gain. The evidence is each symbol's share of the samples, and thread CPU
time in a microbenchmark.

## Changes

Shares of the chain's samples in three runs of each binary, with 100,000 flows:

| Change | Symbols | Before | After |
| --- | --- | --- | --- |
| The dispatching XXH3 for the segment hash | XXH3 | 4.0, 3.5, 3.7% | 2.3, 2.5, 2.2% |
| A branchless search of sets with at most 4 intervals | `Matcher::start_packet` | 1.5, 1.7, 1.6% | 0.6, 0.7, 0.7% |
| AVX2 gram filter | `GramFilter` | 18.2, 18.0, 17.8% | 19.9, 17.1, 17.0% |
| Writing `end_callback`'s record in place (reverted) | `process_batch` | 2.8, 3.1, 2.8% | 2.7, 2.9, 2.8% |

The store that had 23% of `process_batch`'s samples looked like a store-forwarding stall, but
removing the temporary gained nothing measurable.

All changes together, in three later alternating runs, took the detector from 481, 431 and 557 ns per
packet to 332, 397 and 299 ns. Most of that is the machine's load. Relative to the sum of the other
functions and the packet handling in the same run, it went from 1.19, 1.21 and 1.19 to 1.07, 1.06 and
1.11, or about 10%. In the earlier runs that ratio went from 1.16, 1.21 and 1.16 to 1.24, 1.08 and 1.11.

## The gram filter

The profile could not separate the filters, so they ran alternately in one process: 2,000 literals,
1,340 B of random payload, the median of 41 repeats in each of three runs, in ns.

| Variant | First series | Second series |
| --- | --- | --- |
| Scalar, 64 KiB (before) | 456, 229, 229 | 347, 346, 339 |
| AVX2 gather, stride 5, 64 KiB (chosen) | 408, 203, 200 | 287, 294, 290 |
| AVX2 hashes with eight scalar loads | 330, 212, 208 | |
| Gather, 32 KiB | | 326, 333, 331 |
| Gather, 128 KiB | | 282, 285, 283 |
| Gather, 256 KiB | | 288, 296, 289 |
| Gather, one branch for eight blocks | | 333, 336, 333 |

The gather saves 11 to 17%. A table that fits L1 is slower, presumably from its false candidates, and a
larger one gains too little for the L2 space that it would take from rows. Collecting the masks of
eight blocks, to keep mispredicted branches from discarding gathers, was a wrong guess.

Both searches use the same hash and return the same offsets. The scalar one now computes its bit
patterns instead of looking them up; its speed on a CPU without AVX2 was not measured, nor was the
gather on Zen 3 or on Intel CPUs, where the Downfall microcode slows it.

Skipping bytes outside the literals' alphabet was not built. It would speed up only the generated
rules, which are alphanumeric, and not a rule set with binary literals.

## Later work

[ids-prefilter.md](ids-prefilter.md) has the filters that now run before the gram filter, and
[table-memory-access.md](table-memory-access.md) has the lookups and the timers. Each in-order segment
is still copied behind its stream's last 7 bytes before the scan.
