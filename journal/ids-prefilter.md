# The intrusion detector's literal prefilter

## Problem

With 5,000 generated rules, Vectorscan took about half of the detector's time (31% of the samples of
a profile that also included the traffic generator). It scanned 2,000 literals of 8 bytes at about
2.5 GB/s, which is two cores at 40 Gbit/s.

## Options

Every trigger in that set has 8 bytes, so one of its five 4-byte substrings starts at a multiple of
five, and a filter needs to read only those positions. The times are for 1,340 B of random payload:
the minimum of 41 repeats, in each of two runs on a loaded machine.

| Scan | Time | False candidates per packet |
| --- | --- | --- |
| Vectorscan, block mode | 512, 526 ns | none |
| Bloom filter, stride 5, two computed bits, 32 KiB | 271, 273 ns | 2.0 |
| AVX2 gathers, stride 4, 64 KiB | 376, 209 ns | 0.8 |
| Stride 5, four bits from a table of patterns, 32 KiB | 337, 199 ns | 2.9 |
| The same with a CRC32 hash and 64 KiB | 185, 180 ns | 0.7 |

AVX2 was no faster than scalar code, so the filter is portable: stride 5, a table of patterns, a
multiplicative hash, and 64 KiB for 2,000 literals. Vectorscan remains the matcher. It runs on a few
bytes around each candidate, and on the rest of the packet after six candidates.
An AVX2 search at stride 5 came later ([compute-cost.md](compute-cost.md)).

With that alone Vectorscan still had 11% of the samples, because each false candidate cost a call on
a cold database. Testing the five possible 8-byte prefixes in the same filter first took the whole
function from 426 and 441 ns per packet to 383 and 389 ns (5th percentile, alternating runs).

## The public rule set

Literals shorter than 8 bytes have a second database, which scans every packet.

- A short trigger for a few ports was first matched by a direct search on those ports. On port 80
  that meant seven searches for each inbound segment, and the function took 21.7 µs per packet. With
  those triggers in the database, the 500 rules with `startswith` indexed by their first byte, and the
  retention fix of [ids-stream-state.md](ids-stream-state.md), it took 1.5 µs. The three were not
  measured apart.
- On HTML, three rules with `pcre:"/(exe|bat|com|dll|ini)/i"` trigger in most segments, and PCRE2
  then tried their other expression at every position. Starting it at its first literal prefix took
  the 5th percentile from 17 µs (200,000 flows) to 8 µs (20,000 flows). That is still ten times the
  cost on random payload. Most of the rest is Vectorscan's callbacks for short literals and the
  repeated search for each prefix; passing the positions of the triggers to the search is the next step.
- `hs_compile_lit_multi` refuses a literal that starts with a zero byte as empty, so the literals are
  compiled as escaped expressions.
