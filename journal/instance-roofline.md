# What limits an instance

## Problem

For three times af29a0e's rate, an instance may take 1.2 µs per packet of `mobile`. It took 2.2. **The goal is missed: the changes below
gain about 8%,** and the [limiter's exact history](rate-limiter-arrival-times.md) costs half of that again. This entry has the costs, and what was tried.

## Method

The program of [instance-runtime.md](instance-runtime.md) ran one of 30 partitions of 4 million flows, in batches of 394, with a standby and no sockets.
The binaries of a comparison ran at the same time on one CPU of a busy Emerald Rapids VM, so that both met the same noise. Such a pair resolves about 1%,
and each ran once. No change altered the hash of the actions and events. The alerts and the egress equalled those of b1cef68a on 229 captures with 2,688 events.

## The wrong guess: table misses

Trains of random flows make every row a cache miss, so I expected the tables to be the limit. But **tables for 60,000 flows, 67 times smaller, were only 10% faster**
(1,375 to 1,234 ns): the prefetches already hide the misses. Under callgrind a packet has 7,759 instructions, 99 misses of the instruction cache, about
60 mispredicted branches and 37 misses of a 1 MB L2. No symbol has over 5% of the time, and no instruction over 0.7%.

| Cause | ns per packet | Its limit, as far as known |
| --- | --- | --- |
| Literal scans and the selection of rules | 183 | [160 with warm caches](ids-inspection-cost.md#result-and-roofline) |
| Searches of stream and body rules | 119 | |
| HTTP heads, TLS, parser state, body logs | 118 | |
| Inflating | 50 | 40, at ISA-L's speed |
| The normalizer's copies, checksums and hashes | 160 | Each inspected byte must be stored until its acknowledgement |
| The IDS's flow handling | 121 | |
| NAT, scan detector, limiter, completions, timers | 202 | |
| Prefetching | 82 | |
| Deltas; the standby | 26; 84 | |
| Parsing packets | 47 | |
| **All, with the rest** | **1,248** | |

HTTP data is 4% of the packets and about 430 ns of that, and TLS data is 11.5% and 280 ns. In a small cluster on the same machine an instance took 1.6 times
the program's time. The kernel had 10% of it and the cipher 3%; the same code is slower beside them. A target of 1.2 µs therefore needs every row halved.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| Rows are opened and compared by code for their size, and pages are inserted and erased together (27180b37) | 4% of the instructions; 1% of the time, and 5% of the NAT's |
| Our own DEFLATE decoder (5b07dab6), [since replaced by zlib](ids-size.md) | 77 to about 50 ns, or 1.8% |
| Listing a scan's candidates without branches, prefetching stages, one MD5 context, one re-entry test per train (410673a5) | 1.6% |
| Testing anchors without branches (78e83fcb) | 1.2% |
| `vzeroupper` after xxHash 0.8.1, whose dispatcher omits it (afd3f04c) | 4% on Intel; the IDS on `connections` went from 559 to 471 ns. Not measured on AMD |
| The limiter stores three ranges with one search, in pages of 24 (60924b9e) | 228 to 193 ns in the limiter, which took 111 before its history was exact |
| Each rule keyword is looked up once (6b70032f) | Only the loading of rules; not measured by itself |

The decoder was written because libdeflate and ISA-L [do not return every byte that a packet completes](ids-inspection-cost.md#what-failed-or-was-not-built), and zlib took 6% of an instance's time.
zlib was its oracle: 4,000 seeds and 5.4 million fuzzer inputs gave the same bytes and errors after each piece of input.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| `-O3`; ThinLTO and value profiles on top of PGO's 8% | 0%; 0.5% |
| BOLT; huge pages for the code | 1%; 1.5%. Too little for a further build step |
| `-march=x86-64-v3` | 5%, which was the xxHash stall |
| Prefetching for groups of 32 or 64 packets, and not for the batch | 1% slower |
| No prefetch of payload | Equal |
| An unrolled timer tree, and prefetching the slot bitmap for erasures | `connections`: 1,470 to 1,466 |
| One callback for a train | Not built. A train already shares its index search and its diff, which leaves an estimated 4% for a second path in every function |
| Storing no body logs | Not exact, as before. Pages of 240 B are 63% of the deltas' bytes |

## The search for whole steps

One machine needs instances to take a fifth less. **No step of that size can be omitted, and the time on `mobile` is unchanged.** The same program ran recorded batches of 400 packets, with
7,213 instructions per packet. Each row removes a step entirely, without regard for the results, so it bounds every design for that step. The variants ran once, at the same time on one CPU.

| Removed | ns per packet | Bound | Why it is not built |
| --- | --- | --- | --- |
| Every waived packet of a train but the first, from all functions | 1,529 to 1,464 | 4% | The functions must still count these packets |
| Every packet of a train but the first, from the parser, the NAT, the scan detector and the limiter | 422 to 341 of 1,529 | 5% | Likewise. The two bounds overlap |
| The normalizer | 1,378 to 1,218 | 12% | It is the invariant. Keeping copies outside the tables until the batch ends would help only the generator, which acknowledges within the train |
| The standby | 121 of 1,529 | 8% | Without its index and timers, a takeover would take about 60 ms |
| The limiter's history | 193 to 111, as above | 5% | Late packets would lose their tokens |
| Batches of 1,600 instead of 400 packets; of 200 | 1,593 to 1,443; to 1,671 | 9% | They would wait 8 ms |

I expected more from trains, since 55% of the packets continue one. But those find their rows in the L1 cache and their branches predicted: in the header functions they take 150 ns, and a train's first
packet 760. The IDS spends nine tenths of its instructions on the 27% of the packets that it inspects. The 60 most sampled instructions together have 12% of the time, and a third of that is in prefetches.

The profile of 15 instances in a cluster is as flat: on 32 AMD vCPUs with PGO, the largest symbol is the table scan, with 4% of the samples outside polling, and no instruction of ours has 1%.
The host withheld 19% of that run's CPU time, so only its shares count.

Counters by rule and by literal found two outliers, both of which matter more for real applications.

| Change | Instructions per packet: `mobile`; applications | Time |
| --- | --- | --- |
| An anchor pays for each anchor in its bucket. The filter of the bucket for zero bytes was saturated, so joining it cost nothing, and it had up to 45 | −37; −560 | With the next row, 1.7% on `mobile`, which [zlib](ids-size.md) takes back |
| A cut literal is compared at its end first | −45; −47 | |
| Loading: one comparison before each `pcre` construct, and no filters for message buffers | | 520 to 480 ms, and 555 to 520 |
| Not kept: one multiplication per packet in the limiter, a vector test in its pages, page slots taken by words, and an unrolled automaton | −50; not counted | 1,529 to 1,538 ns |

Alerts and actions equal those of d4e28408 on all 228 captures, both passive and normalized (3,744 events), on `mobile` and on the applications.

## Other workloads

**Real applications.** `run` on 30 copies, with two instances, three replicas and protected links, in three alternating rounds on the busy machine. All processes but the replayer took
8.1, 8.4 and 12.0 s of CPU time at af29a0e, 5.5, 6.0 and 8.4 at b1cef68a, and 5.3, 5.6 and 7.1 at 60924b9e, with 7,202 events each. That is **59 to 67%, and the target of 40% is missed.**
Loading the rules is 30% of the instances' time, and its profile is flat too. The store nodes, etcd and the controller alone take 25 to 27% of af29a0e's total.
After the changes of the last section, three more busy rounds took 8.0, 12.0 and 11.3 s at af29a0e, 5.4, 8.1 and 7.6 before them, and 7.5, 7.6 and 7.6 with them: no difference beyond the noise.
On a quiet machine with 32 AMD vCPUs, six verified runs each, in alternating pairs, took 10.3 to 14.4 s at af29a0e and 7.1 to 8.6 s at 5b77eec4 with `scripts/optimize`: 65% by the medians.
Neither Debian 12 here nor conda-forge had Suricata, so it was not compared.

**`connections`** gained 6% in the program (1,649 to 1,554 ns). Of a packet's time, timers take 12%, prefetching 14% and the standby 17%.
On a quiet machine with 32 Zen 3 vCPUs, without PGO and in single verified trials, 785,000 flows/s had a p99 of 3.5 ms, and the cluster saturated at
1.04 million, where the target is 1.2. A packet took 1,742 ns in the instances, about 1,050 in the store nodes and 345 in the generator.
