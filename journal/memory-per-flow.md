# Store memory per flow

## Problem

The target is 512 B per live flow and replica. In ten minutes at 3.25 Mpps one replica's tables
levelled off at 571 B. UDP flows have no close, so each stays in three functions for an idle timeout
after its last packet, and the size grows with the rate.

## Breakdown

A partition's replica holds only pages of rows. The index, the free-slot bitmap and the timers exist in
the instances, so the only overhead is a row's header word, with its deadline, and the free slots: 2 to
4% of a flow table.

The figures are measured with a copy of `bench --in-process` that stops after a span of packet time
and adds up each table as a replica does. The runs are at a tenth of the scale: 400,000 flows in three
partitions, 0.325 and 0.44 Mpps, 450 s, seed 1. That gave 581 B where the cluster has 571.

| Table | Row, before | Row, after | Rows per live flow at 3.25 Mpps | B per flow at 3.25 | At 4.4 |
| --- | --- | --- | --- | --- | --- |
| IDS flows | 112 | 32, 56, 88 or 112 | 2.39, of which 1.58 UDP | 273 to 145 | 330 to 168 |
| Scan detector flows | 64 | 40 or 64 | 1.96 | 130 to 98 | 165 to 125 |
| NAT flows and both mappings | 32 + 24 + 24 | The same | 1.45 each | 117 | 139 |
| Rate limiter buckets | 104 | The same | 0.20 | 21 | 21 |
| Scan detector sources | 216 | The same | 0.08 | 18 | 18 |
| NAT bitmaps, subscribers and blocks | 80, 40, 32 | The same | 0.25 | 15 | 15 |
| Others | | | | 7 | 8 |
| **Total** | | | | **581 to 421** | **697 to 494** |

The guess that the NAT's rows were the largest part was wrong: they were a fifth.

One run of the new layouts at full scale, with 4 M flows at 4.4 Mpps for 600 s and seed 7, ended with
1,985 MB, or **496 B**. It had 128 partitions, in each of which every table rounds up to a page.

## Changes

Each gain is the measured row count times the bytes removed from a row, so the gains add up. The rest
of the difference is in free slots.

| Change | B per row | B per flow at 3.25 Mpps | At 4.4 |
| --- | --- | --- | --- |
| IDS: a flow that is not TCP has no streams, so its value is one word (`ConnectionlessFlow`) | 56 | 89 | 114 |
| IDS: IPv4 flows have keys of 16 bytes instead of 40 (`FlowKeyTable`) | 24 | 37 | 45 |
| Scan detector: the same keys | 24 | 31 | 39 |

The IDS expands the one-word value into a `Flow` on the stack, so the inspection code has one type.
The parts of a table share its name, and row counts by name include them all.

## Cost

A lookup now branches on the IP version, which is not predictable. Old and new binaries ran at the same
time, with one thread, 1 M flows and a new seed for each pair, at a load average of 37 on 32 vCPUs. The
last pair shared one CPU; two more such pairs gave no result within their timeout. The rate limiter did
not change, so it shows the noise.

| ns per packet | Before | After |
| --- | --- | --- |
| Scan detector | 143, 120, 138, 126, 244 | 154, 127, 148, 148, 256 |
| IDS | 411, 360, 409, 372, 657 | 432, 360, 414, 453, 643 |
| Rate limiter | 138, 117, 133, 123, 215 | 141, 118, 136, 134, 218 |

The scan detector pays about 8 ns, or 0.2% of a packet's 4.7 µs in the cluster. The IDS is within 3% of
the rate limiter's change in four pairs, and 12% above it in one.

By arithmetic, a row of 112 B spans 2.5 cache lines, and the new IDS rows 1, 1.75, 2.25 and 2.5. The
scan detector's row of 40 B spans 1.5 where that of 64 B had one. An IPv4 UDP packet therefore loads 2.5
lines of rows in the two functions instead of 3.5.

## Options that were not built

The gains are computed, for 3.25 Mpps.

| Option | B per flow | Why not |
| --- | --- | --- |
| The first flow inline in the NAT's mappings ([nat-state.md](nat-state.md)) | 23 | Two code paths for every flow rule |
| A one-word value in the scan detector, which also aligns its IPv4 rows | 16 | A pending TCP attempt needs two 32-bit numbers and its state. A shorter attempt number could wrap within the longest `attempt_timeout` |
| The flags of an IDS TCP flow in the spare bits of its streams | 6 | Obscure, for 1.5% |
| One row for a flow in all functions | About 100 | Functions move and fail over separately |

## Floor

The size is about 214 B plus 64 B for each Mpps, so by extrapolation the target holds up to 4.7 Mpps,
and 6.25 Mpps needs 610 B. The first three options would give 376 B at 3.25 Mpps and about 540 B at 6.25.
That is the floor while each function keeps a flow's whole key and a deadline in a row of its own.

## Thirty million flows

`scripts/large-site flows` ran once on an otherwise idle 32-vCPU AMD EPYC machine with 128 GB, at 04d05fa7: three hosts with four store nodes and four instances each, 24 partitions,
a million subscribers without RADIUS sessions, and 1 million packets/s. The flows opened in 141 s. The run was verified and lost no packet.

| | Measured | Target |
| --- | --- | --- |
| Resident memory of all cluster processes, per flow | 2,084 B: store nodes 1,160, instances 917 | 1,600: **missed** |
| The same after the repair | 2,284 B | |
| Pages of one copy | 260 B | |
| From the start of a killed host to full redundancy | 8.9 s; the longest delay was 113 ms | 20 s: met |
| `save`, 7.8 GB | 21.5 s | |

The run's time ended before the restore. Heap profiles of two such partitions showed what exceeds the pages:

| Part | B per flow, all processes | Remedy |
| --- | --- | --- |
| Five copies of the pages | 1,300. About 300 are free slots, presumably of the scan detector's SYN rows, which the opening creates in a burst | None built |
| Index and timers of two instances | About 180 | None built |
| Rules, and 128 MiB of touched reserve in 24 nodes | About 140 | |
| Pages that were copied while a snapshot was open, in a heap that never shrinks | The store nodes' other 330, and 200 more in the repair | Suspended deltas |

The first three add up to 1,620 B, so **the target is below this design's floor** for flows that open within minutes.

Random writes copied nearly every page during a transfer, because the leader applied deferred deltas as fast as its budget allowed. It now suspends them until the
snapshot ends, or they reach a quarter of the tables. With 2.5 million flows in two partitions, on a busy machine, one run each:

| B per flow, store nodes | Under load | After the repair | Repair |
| --- | --- | --- | --- |
| Before | 1,605 | 2,063 | 10.2 s |
| After | 1,630 | 1,649 | 9.2 s |

The peak of the opening stayed. My guess is that the deltas of a saturated partition pass the quarter. Releasing a snapshot's pages as they are sent would
halve that, and was not built. The full size was not run again.

`save` fetched and wrote one group at a time, and `init` read and served them in one thread. Both now use eight threads, whose gain at the full size is not measured.

A later run restored 30 million flows of a million subscribers, once, on three CPUs of a busy machine. Each flow was one replayed UDP packet through the four functions, in 24 partitions, with one replica and one instance.
`down` wrote 6.3 GB in 15 s. `up` restored them into three replicas and one instance in 59 s, with 41 GB resident in all processes. The tables of flows, mappings, blocks and subscribers had their earlier row counts, and 100,000 more packets of those flows passed and added no row.
