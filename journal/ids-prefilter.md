# The intrusion detector's literal prefilter

[ids-text-speed.md](ids-text-speed.md) continues this: Hyperscan has replaced the gram filter and the
hash table.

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

## Filters in registers

The gram filter still had 14% of the chain's samples, about 150 ns per packet, or 1 ns for each of
its table lookups. With the public rules the detector took twice as long as with generated ones. A
packet has 745 B of payload, so the roofline is 24 AVX2 blocks: at 8 instructions for a byte class
and 28 for four pairs of nibble lookups, and four vector instructions per cycle, about 50 and 170
cycles.

A census of the public rules showed what a filter can use. The group for TCP from servers has 322
distinct triggers. 233 are 8 ASCII bytes. Of the other 89, only 37 apply to port 443.

- **ASCII literals of 8 bytes** need a run of 8 bytes from their alphabet, which encrypted payload
  almost never has. This had been rejected as helping only the generated rules, which was wrong:
  94% of that group's 8-byte triggers are ASCII. In text, the gram filter takes over after 12 runs.
- **The other literals** go through nibble shuffles (Teddy). With all 89 in 8 buckets the estimate
  was four false candidates per packet, so each listed port has its own tables.
- **Probes** compared one byte, and selected 0.24 rules per packet. They now compare up to 8.

Nanoseconds per packet in the detector, measured as in
[table-memory-access.md](table-memory-access.md):

| Change | Generated rules | Public rules |
| --- | --- | --- |
| These filters and the table changes together | 488, 527, 452 to 300, 275, 274 | 1,104, 1,290, 977 to 619, 775, 603 |
| AVX-512 versions of both filters (07fe211, removed again) | 393, 357, 410 to 383, 340, 400 | 620, 784, 761 to 617, 773, 747 |

The filters were not timed alone on a shared CPU. Relative to the other three functions of the same
run, they took the detector from about 1.07 to about 0.82 with generated rules.

With the public rules the four functions still take 1.6 times as long, so in one process the target
of 20% is missed. In the profile, the nibble filter is about 40% of the difference. The rest is
spread over the probes, and over three rules that search the first segment of every client.

## Vectorscan misses matches

The property test of the new scanner failed only with the filters switched off. Vectorscan 5.4.9 by
itself, on random sets of literals, missed 2,404 and, with a smaller alphabet, 9,730 of 4.5 million
planted occurrences, in the first test always with fewer than ten literals. The printed cases were all
near the end of the buffer. Compiling for a generic CPU or for AVX2 changed nothing. The guess was its
search for a byte pair that all literals share. Two extra literals with no byte in common did remove
nearly all misses, but 6 in 22.5 million remained, in buffers below 30 bytes.

So a hash table of each literal's first 1, 2, 4 or 8 bytes replaced the library. The filters leave it
almost no encrypted payload. On HTML with the public rules, a segment of 1,400 B first went from 10 to
17 µs. A tighter hash loop gained little, because the time was in the rules' own searches by first
byte. Testing three bytes at 16 offsets at once brought it to 9.8, 12.4 and 9.9 µs, against 16.1, 10.8
and 10.0 µs for the old detector (each with about 1 µs of the test harness). Loading the public rules
went from 1.2 to 0.3 s of CPU time (one run each).

## A second pass over the public rules

A profile of each rule set, subtracted symbol by symbol, put the 430 ns between them at 132 in the
nibble filter, 48 in `find_literal`, 35 in the probes, 23 in the text filter and 14 in the port lookup.
Counting the rules' searches showed about one for every ten packets, nearly all of a whole segment, after a
trigger or a guard of one or two bytes.

The figure is the detector's time divided by that of everything else in the same run of
`bench --in-process --threads 1 --partitions 3`, because equal binaries differed by 25% between CPUs.
The binaries of a row ran at the same time, with three seeds, on a busy Zen 5 VM.

| Change | Before | After |
| --- | --- | --- |
| `find_literal` with AVX2; a last block that overlaps instead of being padded; the cheaper alphabet test of the fourth row | 1.11, 1.11, 1.09 | 1.02, 1.03, 1.02 |
| Ports in a two-level table instead of a hash map; probes by an offset table instead of a binary search | 1.02, 1.03, 1.02 | 1.00, 1.01, 1.01 |
| The nibble filter with `vpermi2b` on 7 bits of each byte, if the CPU has AVX-512 VBMI | 0.96, 0.98, 0.97 | 0.88, 0.95, 0.87 |
| The exact alphabet again, instead of one lower bound for each low nibble | 1.01, 0.99, 0.98 | 0.96, 0.99, 0.97 |
| All, with 1,000,000 flows instead of 400,000 | 1.14, 1.21, 1.19 | 0.90, 0.94, 0.92 |

The lower bound takes 3 instructions instead of 7, but admits more runs, and each costs a mispredicted
branch and a miss in the gram filter. VBMI helps where the earlier AVX-512 version did not, presumably
because it removes the nibble arithmetic instead of only widening it. Zen 3 does not have it.

With generated rules nothing changed (0.59, 0.61, 0.62 to 0.57, 0.62, 0.60). The four functions now take
1.26 times as long with the public rules, after 1.47 in the same series. The rest of the difference is
spread over more than ten symbols.

On 100,000 segments of HTML from port 80, the instance of a `run` took 1.9, 2.0 and 1.8 s of CPU time,
after 2.5, 2.2 and 2.6 s, loading included. The old and the new program gave the same events and state
there, and the same alerts and counters on 3 million generated packets with both rule sets.
