# What limits one machine

## `mobile` as deployed

The limit counts the work that this design cannot omit, at the best speed measured on a Zen 3 vCPU. A packet has 797 B, of which 285 leave the edge. Its results have
94 B, and change 1.8 rows with 3.8 cache lines. A batch has 450 packets at the target rate, and takes 9 messages.

| Cause | Count per packet | Best speed | Limit, ns | b1cef68a at 3.6 Mpps | dd680369, optimized, at 3.2 Mpps |
| --- | --- | --- | --- | --- | --- |
| Cipher | 2,460 B: three hops of records and four of results, at both ends | 14 GB/s; 6 for datagrams | 230 | 830 | 350 |
| The sockets' copies | The same bytes | 16 GB/s, from DRAM | 150 | 280 | 260 |
| The sockets' other work | 0.02 messages | 10 µs for both ends | 200 | 780 | 760 |
| Rows of three replicas | 11 cache lines | 10 ns | 110 | 290 | 230 |
| The store nodes' other code | Two copies and two passes | | 80 | 560 | 460 |
| Generating and checking packets | 797 B written and read | 16 GB/s, and 100 ns to plan and build | 200 | 560 | 330 |
| The edge library | A parse, a look-up, a checksum and a rewrite | | 80 | 290 | 270 |
| The functions, their tables and their standby | About 20 cache misses, 1,500 instructions and a scan of 215 B | 10 ns; 5 instructions/ns; 3 GB/s | 580 | 2,800 | 2,000 |
| Sum | | | 1,630 | 6,390 | 4,660 |

The last two columns are from `perf` on two hosts, with batches of 240 and 213 packets; its samples exceed the busy time by up to 8%. The functions and the messages are furthest from their limits. The counts of instructions and of the functions' misses are estimates.

### Attempts on the store nodes and the generator

A store node's time fits 1,200 ns per packet and 125 to 160 µs per batch. The switches alternated within one cluster at 4.0 Mpps, one trial of 2.5 s each. Four controls took 1,751 to 1,812 ns
in the store nodes and 1,061 to 1,092 in the generator.

| Change | Result | Verdict |
| --- | --- | --- |
| [OCB instead of GCM](link-encryption.md#from-gcm-to-ocb) | About 500 ns less, by its speed alone | Kept |
| Inlining the codec's writes; copying a row's long runs at once | Their symbols fell by 39 and 21 ns; not measured in the sum | Kept |
| `vzeroupper` after xxHash, which omits it | On a busy Xeon, 69 ns against 250 for the outcomes and their digest. I had taken that time for cache misses. AMD has no such stall | Kept |
| No prefetch of the edge's records when they are written, or when they are read; three sparser patterns | Generator 1,067 to 1,084 | No gain |
| Edge blocks of 128 or 512 kB | Generator 1,142; 1,110 | No gain |
| A follower applies 2 or 8 entries per iteration | Store nodes 1,746; 1,820 | No gain |
| Deferred followers and standbys every 16 ms | 1,785 | No gain |
| A first read of 128 kB, so that a large message takes one call | 1,833 | No gain |
| 100 or 1,000 `pause` instructions between polls; turns of 2 ms | p99 19, 15 and 8 ms against 5.6 to 6.5 | Worse |
| Flush intervals of 2.4 and 2.8 ms, at 4.4 Mpps | Store nodes 1,725 and 1,656 against 1,778, but a median of 4.2 and 4.7 ms against 3.7 | 2 ms stays |
| Decoding each row change once, in a pipeline with prefetches of the page directory | On a busy Xeon, 202 ns against 216 | Not worth 120 lines |

Two designs were estimated and not built.

| Design | Gain | Why not |
| --- | --- | --- |
| Run a batch before its stamp is logged, and log only its results unless it has shared operations | Two of nine messages and one of three hops of the payload: 20% of a store node, 6% of the sum | An instance's cache could hold a batch that never commits. Nothing rolls back, so a leader's death would cost snapshots |
| Compact records for waived trains | Their headers are 37 of 285 B: under 40 ns | Every reader of records would change |

**No large factor is left in the store nodes.** After the cipher, no item exceeds a sixth of their time, and the messages cannot be fewer without a longer wait.

### The leader's CPU at the end

These are ns per packet from `perf` at 3.2 Mpps, without PGO, on a Zen 3 host that withheld 3% of the time. The store nodes took 2,300 ns and the generator 1,170. No candidate was built: by estimate they are under 5% of
that CPU, and the instances are as busy.

| Item | ns | What could go |
| --- | --- | --- |
| The kernel, in both processes | About 1,100 | Nothing found. A trace of the system calls shows the nine messages, and under a light load one acknowledgement from the edge |
| Rows of three replicas, half of it in prefetches | 385 | Nothing; it is 35 ns per cache line |
| Cipher | 320 | About 20, if the follower and the instance shared a ciphertext |
| Summing, copying and hashing the generator's packets | 155 | About 20, by summing during the copy |
| Copies in the store node | 105 | About 20, by assembling frames in the stamp entry |
| The allocator | 95 | |
| Learning the owners of flows, from a third of the outcomes | About 55 | About 35, by skipping the rest of a train |
| Merging actions on three replicas | 40 | 27, if followers did it only for a snapshot or an election |

## `operator`, with one function per instance

All figures are from 32 Zen 3 vCPUs unless stated; trials lasted 2.5 to 6 s, one run each. Runs in which the
host withheld over 1% of the CPU time are left out: at 10% every configuration collapsed at 4 Mpps.

### Cost per packet against the floor

The floor is an estimate. It counts only work that the design cannot omit, at the speeds measured on these machines: a copy
between cores at about 5.5 GB/s (0.15 µs for 800 B), a 64 kB TCP segment at 12 µs (0.15 µs per packet),
and the functions' time with `--in-process`, which is 0.7 µs on Zen 5. The counters of cycles and cache misses
are not available in these virtual machines, so time stands for them.

| Role | Payload copies | Segments | System calls per batch | Floor | Measured at 4.6 Mpps |
| --- | --- | --- | --- | --- | --- |
| Generator | Write, clear, copy, hash | 1 | 5 | 0.6 µs | 0.8 µs |
| Store nodes | Leader 2, follower 1 | 2 | About 25 | 0.9 µs with the deltas | 1.9 µs |
| IDS | 1, and the scan | | 4 | 0.5 µs | 0.8 µs |
| Three other functions | | | 3 to 5 each | 0.4 µs | 1.0 µs |
| Sum | | | | 2.4 µs | 4.5 µs |

The target allows 5.1 µs with every vCPU always busy. The difference between the last two columns is
messages, standbys, and caches that the kernel's work keeps cold. Messages can be made cheaper only with
larger batches, and that is where the latency limit binds.

### Latency, not throughput, is the limit

With six generator threads the cluster carried 6.0 Mpps at a median of 3.9 to 4.2 ms, with a p99 of 13 to
27 ms. Timing each step of one partition at 4.6 Mpps gave these medians and 98th percentiles, in ms:

| CPU layout | Stamp | NAT | Scan detector | Rate limiter | IDS | Commit | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 generator threads, 94% busy; a CPU per shard node | 0.09, 0.23 | 0.13, 0.46 | 0.22, 0.72 | 0.31, 0.80 | 0.22, 0.74 | 0.06, 0.20 | 3.7 |
| 6 threads; both shard leaders on one CPU | 0.10, 0.25 | 0.16, 0.39 | 0.44, 0.93 | 0.44, 1.35 | 0.42, 1.33 | 0.09, 0.25 | 5.4 |

A batch waits in about twenty queues in series. Each is 60 to 75% busy at that rate, and the p99 passes 5 ms
when they reach about 75%. Every role gets there together, so moving a CPU only moves the queue. Three
layouts with six generator threads were tried; the best run had a p99 of 4.0 ms at 4.6 Mpps and 7.3 ms at 5.2,
and the others were worse than the default. Meeting 6.25 Mpps needs about a quarter less time in every role.

Three more layouts with six generator threads, three runs each, confirmed that. With the shard nodes on
two CPUs, 5.7 Mpps had a median of 3.8 to 4.2 ms and a p99 of 10 to 14, and 5.2 Mpps a p99 of 8 to 10. At 6.25 Mpps the
busiest process of the generator, the IDS and the store nodes was 77 to 95% busy, and so were the shared CPUs. The
machine saturates at about 5.9 Mpps, however its CPUs are dealt.

### Profile

At 5 Mpps, in ns per packet and without polling:

| Role | Payload copies | Other kernel time | Other user time | Largest item of the last |
| --- | --- | --- | --- | --- |
| Generator | 180 | 185 | 370 | Reading and hashing each forwarded packet, 135 |
| Store nodes with partitions | 440 | 815 | 490 | Applying deltas on three replicas, 145 |
| Store nodes with shards | | 155 | 85 | |
| IDS | 105 | 145 | 540 | The literal filter, 48 |
| Three other functions | | 280 | 635 | Prefetching rows, about 110 |
| Sum | 725 | 1,580 | 2,120 | |

Half is the kernel and copies. The kernel's column includes some 200 ns of polling that symbols do not separate.

### The generator

It saturated first, on serial cache misses: the packets evicted its table of payload sums, each flow's prefetch waited
for its own page walk, and the edge's blocks were cold both when written and when read.

| Step | Zen 5, ns per packet in the symbols concerned; one run each | Zen 3 |
| --- | --- | --- |
| Sum each payload instead of looking it up | 64 to 33 | |
| Prefetch flows in bursts of 64 | 17 to 18: no gain | |
| Prefetch 4 kB ahead in the edge's blocks | User time 414 to 187, but the host was slower in the first run | 577, 627, 620 to 607, 668, 627: no gain |
| All three, whole generator | | 799, 770, 662 to 749, 741, 569 |
| Read the page directory within the burst of prefetches, in store nodes | 96 to 76 | 1,785, 1,690, 1,794 to 1,752, 1,766, 1,751 for the role: no gain |

### Candidates

*In the cluster* means three alternating runs at 4.6 or 4.8 Mpps, with busy times in ns per packet. *Alone* means
16 pairs of pinned, polling processes, and the median of six runs in µs per message, sender plus receiver. Commit
df81314 has that program and the co-location, and 79b0239 the three switches.

| Candidate | Result | Verdict |
| --- | --- | --- |
| One write per peer, polling, lent pages, huge pages, prefetch, compact rows, few peers, the IDS's prefilter | See their entries | Built |
| Not sending payload back, or to the second follower | `releasing-actions.md`, `thrifty-replication.md` | Built |
| io_uring, two sends per call | Alone: 10.3 against 10.1 for 256 B, and 15.7 against 14.3 for 10 kB | No gain: the cost is the TCP stack, not the system call |
| UDP between nodes | Alone: 7.2 against 10.1, and 13.2 against 14.3, before any acknowledgement | At most 3 to 9% of the sum, for a second reliable transport |
| Splicing into the edge's UDP socket | Alone: 32 against 40 for 56 kB. In the cluster: generator 733, 709, 726 against 759, 666, 662; a shorter backlog at 6.25 Mpps | No gain below saturation. A queued duplicate could also show reused memory |
| Non-temporal copy into the log entry | Alone: 116 against 151 for 224 kB. In the cluster: store 1,794, 1,964, 1,857 against 1,789, 1,925, 1,829 | No gain |
| 200 `pause` instructions between polls | Median 3.69, 2.57, 1.69 ms against 4.33, 2.52, 1.74 | No gain |
| Those three together | Median 2.90, 2.09, 1.87 ms; 6.25 Mpps still saturates | No gain |
| A flush phase for each partition | Median 1.69, 2.15, 1.73 ms against 2.34, 1.55, 1.79 | No gain |
| Edge blocks of 64 kB | Generator 693, 708, 642 against 607, 668, 627 | No gain |
| No warm standbys | Four functions 1,577, 1,651, 1,676 against 1,779, 1,760, 1,800 | They cost 3% of the sum, and save a snapshot in every failover |
| A partition's generator, leader and instances on one CPU, 27 times | Zen 5, single runs: a median of 4.3 to 9.4 ms at 4 Mpps against 2.0, with or without `SCHED_BATCH` | Worse. I expected cached copies, but six processes evict each other, and wake-ups cost 290 ns |
| Profile-guided and link-time optimization together | Zen 5, six simultaneous pairs of clusters with 3 partitions: the sum fell by 10, 0, 4, 2, 0 and 22%; the IDS by 8 to 32%, and the store nodes not at all | A median of 3% does not justify a build that must run a cluster |
| Instance-to-instance forwarding | **Not built.** It saves 2 of a batch's 20 messages, which at 14 µs each is 2% of the sum | |
| Not sending payload that the IDS skips | **Not built.** It inspects 100% of this workload | |
| Shorter timeouts | **Not tried.** The host alone stops a vCPU for 17 ms (`stalls.md`) | |
| Combining shared operations | **Not built.** All user time of the shards' nodes is 2% of the sum. In `shared` it could gain up to 30% (`shared-operations.md`) | |

`other-workloads.md` covers `small`, `connections` and `shared`.
