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

## All functions in one instance

With segments the functions are the largest item of the main job, and the fixes since 8ec9552 had added to it.

### Method

The Zen 4 virtual machine has no cycle counters, and its load average was 40 to 150 on 32 vCPUs. One binary took
1,160 to 2,420 ns per packet, depending on the minute. So the binaries of a comparison took turns of eight batches on
one CPU, and batches that were preempted were left out. Two equal binaries then agree within about 3% in each function.
**Only figures of one comparison are comparable.**

The program was a copy of `bench --in-process` that also writes deltas and applies them to a replica and a standby: one
partition, 330,000 flows, batches of 256. It hashed all packets, actions, events and final tables, and no change below
altered those hashes. Times are in ns per packet; lists are runs with different seeds.

### Before and after

The last column includes other work on the IDS, such as the first-byte filter of protocol detection (fcc7cf3).

| | | 8ec9552 | cf68d68 | With the kept changes, but for b124637 |
| --- | --- | --- | --- | --- |
| `operator` | NAT | 184, 184, 141 | 195, 195, 147 | 200, 194, 150 |
| | Scan detector | 131, 131, 96 | 177, 182, 131 | 169, 166, 124 |
| | Rate limiter | 167, 167, 133 | 168, 168, 134 | 157, 153, 117 |
| | IDS | 431, 429, 324 | 587, 581, 420 | 549, 535, 399 |
| | Sum with generator, shard, replica, standby and receiver | 1,393, 1,391, 1,065 | 1,626, 1,626, 1,219 | 1,558, 1,516, 1,157 |
| `small` | That sum | 1,261, 881, 1,255 | 1,533, 1,061, 1,510 | 1,414, 985, 1,353 |
| `connections` | That sum | 1,920, 2,132, 1,977 | 2,253, 2,528, 2,323 | 2,010, 2,283, 2,098 |

**The regression is reduced, not removed.** At bf07141, with cheaper rule selection, the sum for `operator` was 6% above
8ec9552 and the IDS 14 to 16%; for `small` they were 9 to 14% and 27 to 36%. The IDS's increase is spread over
protocol detection, rule groups and the checks of each segment. The scan detector now executes its subscribers'
operations itself, which takes 12 ns from each replica of the shard, and it keeps reputations and outage estimators.
Its deltas grew from 1.2 to 3.3 B per packet. Those words are exact state, so none was removed.

### Floor

An estimate for the four functions and the parser at 2.6 GHz is 130 ns: 30 for overlapped cache misses
([table-memory-access.md](table-memory-access.md)), 30 for four passes over the payload at 32 B per cycle, and 70 for some 550
instructions of parsing, lookups and updates. The quietest run took 810 ns, on a CPU whose sibling was probably busy. About
a fifth of the samples wait for memory. The rest is flat: outside the prefetch bursts no symbol has 4%.

### Changes

| Change | Part | `operator` | `connections` |
| --- | --- | --- | --- |
| One prefetch entry per row, not per line (1e1746f) | Sum | 1,496, 1,729 to 1,448, 1,668; no gain in three noisier runs | 2,318, 2,974 to 2,234, 2,876 |
| Loading the rows of lookups instead of prefetching them (1e1746f) | Rate limiter | 158, 175 to 142, 166 | 142, 173 to 106, 141 |
| A short path for deferred packets (ac9d148) | Scan detector | 197, 209, 201 to 184, 192, 190 | 492, 539, 450 to 480, 522, 436 |
| A masked last block in checksums (8d8eff0) | Generator; the IDS alike | 173, 188, 187 to 168, 177, 179 | 134, 149, 127 to 130, 142, 122 |
| Prefetching the outage estimator (6525562) | Scan detector | No gain | 510, 550, 474 to 480, 522, 436 |
| Prefetching the slot bitmap (a1c6623) | Standby | No gain | 504, 468, 551 to 463, 423, 499 |
| Prefetching four flows at once (f7bf2af) | Generator | 167, 153, 162 to 161, 146, 156 | 112, 106, 128 to 106, 98, 119 |
| Merging only stages with actions (bf07141) | Merge and receiver | 123, 117, 120 to 117, 111, 114 | 82, 75, 92 to 76, 69, 86 |
| One count of opened bytes per phase (b124637) | Four functions | 1,040, 837, 1,231 to 1,010, 832, 1,217 | Not run |

The rate limiter missed the cache on rows that it had just prefetched. Prefetching twice recovered a quarter of that,
and real loads all of it, so presumably the CPU discards prefetches when its miss buffers are full. For deltas the
loads were 10 to 25% slower, so those keep prefetches.

| Not kept | Result |
| --- | --- |
| Prefetching into L2 only | The sum rose by 3 to 17% |
| `prefetchw` | Within the noise |
| Finding the slots of prefetched rows without a branch | No gain. I had expected mispredictions to serialize those misses |
| A branchless search for the rate limiter's plan | No gain |
| Computing a row's change mask before copying its words | At most 1% of the sum |
| Copying the generator's payload before summing it | No gain |
| Link-time optimization alone | About 1% of the sum |
| Profile-guided optimization | 10 to 14% of the functions, and 17 to 21% with link-time optimization |
| Both, trained on a cluster (3f53faa) | Four simultaneous pairs of verified clusters at 250,000 packets/s: the instances took 8, 8, 6 and 11% less CPU time, and all roles 4, 4, 2 and 6%. That does not justify two builds and a training run, 12 minutes here |

Three ideas were rejected by arithmetic only:

- **Combining the aggregate bucket's operations.** Each verdict depends on the packet's own subscriber, size and stamp
  time, and on the verdicts before it. A combined operation would carry and execute the same list. All shard
  operations of `operator` take 1% of the sum on each replica.
- **Combining on the hot key of `shared`.** Executing is a third of the hot leader's time
  ([other-workloads.md](other-workloads.md)), and the hot key's operations are those that hit the cache. A blocked source
  also needs the ID of each attempt.
- **One flow hash for all functions.** The NAT keys flows by their public end and the rate limiter by subscriber. Only the
  scan detector and the IDS share a key, for datagrams and handshakes, and its hash is two to four multiplications.
