# Replacing Hyperscan

[ids-inspection-cost.md](ids-inspection-cost.md) continues this with a stride of two.

## Problem

The intrusion detector took 74% of an instance's time on `mobile`, and Hyperscan a fifth. Under callgrind, with a
simulated L2 cache of 512 KiB, the library had 1,200 instructions, 17 mispredicted branches and 15 L2 misses per packet,
although only one packet in sixteen reaches it. A segment of text contains about two of the literals, so nearly all of
that went into false candidates. An earlier scanner of our own had lost to it ([ids-text-speed.md](ids-text-speed.md)).

## Design

One table load for each offset tests ten bytes: three by their hash, and eight, from the third on, by their lowest three
bits. Each literal chooses which ten of its bytes are tested. It prefers trigrams that are rare among the other literals,
so nothing is tuned to a sample of traffic. The table for 2,000 literals has 16 KiB, and a candidate costs two more loads.

The buffers below were recorded from `mobile`. The real files are HTML and JavaScript from Debian packages, cut into
1,340 B. Times are in ns per buffer on a busy Zen 5 virtual machine, the best of five passes; Hyperscan used AVX-512,
and ours AVX2. Both found the same literals in every buffer.

| Literals | Input | Hyperscan | Ours | Candidates | Occurrences |
| --- | --- | --- | --- | --- | --- |
| 1,852, for response bodies | Recorded | 3,227 | 1,588 | 4.4 | 3.0 |
| | Real files | 3,204 | 849 | 2.7 | 1.0 |
| 1,098, for TCP from servers | Recorded | 1,526 | 1,385 | 7.4 | 4.4 |
| | Real files | 2,286 | 1,149 | 10.4 | 6.3 |
| 1,708, for server names | Recorded, 20 B | 82 | 43 | 0 | 0 |
| 34 | Recorded, 791 B | **97** | 444 | 0.1 | 0 |

So small sets are slower than before. With the method of [instance-cost.md](instance-cost.md), one comparison took the detector on
`mobile` from 1,131 to 940 ns per packet. A table compiles in under 2 ms, and the program needs one library less.

| Also tried | Result |
| --- | --- |
| A scalar test and branch for each offset | The same speed within the noise, and more code |
| Twice or half as many buckets; other weights for rare trigrams | The candidates changed by at most 45%, and the time stayed within the noise |

Gathers were not tried, because Intel's Downfall microcode slows them. A stride of two would need a separate search for
literals of three and four bytes. Without AVX2 the scanner looks up the bucket of every offset; that was not timed.
