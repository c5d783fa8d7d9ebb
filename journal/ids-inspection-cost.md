# The cost of inspection

## Problem

Inspection is the literal scan, the selection and search of rules, the parsers and decompression. It was half of the detector's
time on `mobile`, and nobody had profiled it on the captures of real applications. The goal was 2.5 times less, with the same alerts.
**It was missed: the gain is about 1.3 times.** The rest of this entry says why.

## Method

One thread ran one partition of `mobile` (267,000 flows) with the public rules, its deltas, a standby and a replica. Another program
ran the detector alone on 30 copies of the applications. `perf` samples were summed by cause. Counters and callgrind gave the
figures that noise does not move. "Busy" marks a shared Emerald Rapids VM, on which equal binaries differed by 20%.

After each step, every event and drop was compared with the old program's: on all 233 runs of the public captures, on `mobile`, and
on 95,000 packets that plant the contents of the public rules in random cuts, chunks and gzip, and raise 7,802 events.

## The wrong guess: instructions

Callgrind showed 4,300 instructions per packet, 1,300 of them in scans that load a filter for every byte, or search for one short
literal at a time. A stride of four (096dfaed) halved the table scan's instructions, and saved **no** time, on the busy machine or on a quiet Zen 3
(215 ns per packet against 220). Its table had 64 KiB instead of 16, and five times the candidates in text.

A pointer chase explained it. On the busy VM, 400 kB take 7 ns per load and 6 MB take 158 ns, as DRAM does: the L3 cache keeps nothing.
A batch's packets and rows replace most of L2, so every batch loads the rules' tables again. In the scan, 70% of the samples waited for
loads, and the hottest line of nearly every small function is its one load. **The cost is the number of distinct cache lines per batch.**

## What each change gains

Times are ns per packet of `mobile`, busy, from the symbols that the change touches. Searches are per 188,000 packets.

| Change | Gain by itself |
| --- | --- |
| Stride 2 over a table of 32 KiB that also has the literals of 2 and 3 bytes, with each pass prefetching for the next | With the next rows, which save searches: 394 to 280 for all scans and literal searches. Against stride 4: 411 to 331 with AVX2, and 7% with AVX-512 |
| Guards: the scan reports positions, and a second literal at a bounded distance refutes the stage | At least 7,900 of 62,400 stream searches, and an estimated 1,900 more with the fixed bytes of an anchored `pcre` |
| A `pcre` prefix of one byte grows through small classes: `[` became `["defini` and seven others | 5,500 searches |
| Probes test a negated `startswith`, and the size that a length field allows | 6,700 searches |
| A TLS flow follows no rule of another protocol | At least 1,900 searches |
| An anchored rule does not search a stream's first segment again as a packet | An estimated 4,400 of 6,500 packet searches |
| Buffer prefilters test `depth` and `bsize`, and avoid the method and the status | 2,800 of 6,500 message searches |
| Addresses and rule groups are looked up only for payload, or for a port with header rules | 67 to 11 |
| Port bounds beside the networks, flat selections, a filter before the cut literals, `find_literal` with masked loads | Each within the noise |
| Up to four register filters for images and compressed bodies, with AVX-512 | 28% of HTTP's scans skip the table, and half on the applications. The time stayed within the noise |

The TLS rule has one consequence. If a client sends a hello and the server answers in another protocol, that protocol's rules do not see the hello. HTTP rules
had that property already.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| AVX-512 gathers for the filters | A third of that loop's instructions, and the same time |
| Tables of 16 and 32 KiB at stride 4 | The same time: fewer misses in the filters, more in the candidates |
| Prefetching the whole table before a segment | The scan was 10% slower |
| Literals of 2 and 3 bytes in one nibble pass | 12 candidates per text segment, and several times as many with AVX2. That cost as much as one search for each |
| One scan for the stream and the body | Not built. A joint table has the candidates of both, also for gzip and beyond `body_depth`. The estimate was 13% of the scan, or 3% of inspection |
| Storing no body that no pending rule needs | Not exact. A later literal can select a rule whose first content, often of one or two bytes, or whose `pcre`, lies in the earlier bytes |
| libdeflate | It has no streaming interface, and a `drop` must stop the packet that completes a match |
| ISA-L | 1.9 ns per output byte against zlib's 5.3, which would save 7% of inspection. But it can hold back the last symbols of its input, by tables that depend on the size of that input. With five segments in one call, as after a failover, its output differed at 178 of about 1,650 cuts. A signature could then pass a `drop` |
| Caching the result for equal bodies or hellos | It would mostly measure the generator's pool |
| Faster QUIC decryption | The public rules have no `quic` rule, so nothing is decrypted |

## Result and roofline

Commit 04250072 against 345ddb84, three runs each at the same time, busy. Ns per packet; the causes are medians.

| Cause | `mobile`, before | After | Limit | Applications, before | After |
| --- | --- | --- | --- | --- | --- |
| Table scan | 233 | 207 | 100: 93 B at 1.1 ns, with warm caches | 974 | 766 |
| Register filters | 94 | 119 | 60: 157 B at 0.4 ns | 388 | 439 |
| Searches for one literal | 125 | 23 | | 526 | 96 |
| Selection of rules | 283 | 174 | | 818 | 543 |
| Stages and regular expressions | 159 | 90 | | 456 | 275 |
| Inflating | 99 | 114 | 40: 21 B at ISA-L's speed | 326 | 318 |
| Parsers, digests, the stream's window | 202 | 204 | | 625 | 593 |
| **All, each run** | 1,151, 1,172, 1,251 | **928, 933, 941** | | 4,046, 4,121, 4,217 | **2,948, 3,040, 3,108** |

Inflating did not change, so the runs differ by 15% in either direction. On a quiet Zen 3, stride 4 with most of the selection changes took `mobile` from
1,154, 1,082 and 1,130 to 939, 992 and 806.

With warm caches the scanner takes 0.9 to 1.5 ns per byte of text, and Hyperscan 5.4 takes 2.7 for the same literals. On random bytes they take 0.3 to 0.8, and 0.7 to 0.8.
So no library is the way. The rows without a limit are about forty functions, none above 30 ns. To reach 470 ns, the scans would have
to be at their limits and all the rest halved. Larger batches, or one allocation for each rule's plan, would reduce the misses; neither was tried here.

`run` on 30 copies of the applications, with the whole chain in one segment, two instances, three replicas and protected links, took 11.3, 11.2 and 11.9 s of CPU time at af29a0e,
and 7.3, 8.4 and 8.2 s at ec9401f6, without the replayer (busy, alternating, verified, 7,262 events each). That is 64 to 75%, and the target was 40%. The store nodes
went from 4.3 to 2.4 s, by other changes, and the instances from 6.4 to 5.3 s. Each instance takes 0.8 s of that to load the rules, as before. Suricata was not available, so it was not compared again.
