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
| Our own DEFLATE decoder (5b07dab6) | 77 to about 50 ns, or 1.8% |
| Listing a scan's candidates without branches, prefetching stages, one MD5 context, one re-entry test per train (410673a5) | 1.6% |
| Testing anchors without branches (78e83fcb) | 1.2% |
| `vzeroupper` after xxHash 0.8.1, whose dispatcher omits it (afd3f04c) | 4% on Intel; the IDS on `connections` went from 559 to 471 ns. Not measured on AMD |
| The limiter stores three ranges with one search, in pages of 24 (60924b9e) | 228 to 193 ns in the limiter, which took 111 before its history was exact |
| Each rule keyword is looked up once (6b70032f) | Only the loading of rules; not measured by itself |

The decoder exists because libdeflate and ISA-L [do not return every byte that a packet completes](ids-inspection-cost.md#what-failed-or-was-not-built), and zlib took 6% of an instance's time.
zlib is its oracle: 4,000 seeds and 5.4 million fuzzer inputs gave the same bytes and errors after each piece of input.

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

## Other workloads

**Real applications.** `run` on 30 copies, with two instances, three replicas and protected links, in three alternating rounds on the busy machine. All processes but the replayer took
8.1, 8.4 and 12.0 s of CPU time at af29a0e, 5.5, 6.0 and 8.4 at b1cef68a, and 5.3, 5.6 and 7.1 at 60924b9e, with 7,202 events each. That is **59 to 67%, and the target of 40% is missed.**
Loading the rules is 30% of the instances' time, and its profile is flat too. The store nodes, etcd and the controller alone take 25 to 27% of af29a0e's total.
Neither Debian 12 here nor conda-forge had Suricata, so it was not compared.

**`connections`** gained 6% in the program (1,649 to 1,554 ns). Of a packet's time, timers take 12%, prefetching 14% and the standby 17%.
On a quiet machine with 32 Zen 3 vCPUs, without PGO and in single verified trials, 785,000 flows/s had a p99 of 3.5 ms, and the cluster saturated at
1.04 million, where the target is 1.2. A packet took 1,742 ns in the instances, about 1,050 in the store nodes and 345 in the generator.
