# Matching HTTP bodies as they arrive

## Problem

About 4,200 public rules test a body. A `drop` must stop the packet that completes the match, the
result must not depend on the cut, and the rule's `fast_pattern` must be the prefilter, because first
contents such as `<title` occur in nearly every page.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The stream matcher of payload rules | It stores no bytes, so its trigger must be the first content |
| A sliding window, as in Suricata | The window moves with the segments, so a cut changes the result |
| Match once, at the end of the body | The exploit has been delivered by then |
| Store the body, and try each candidate again for each segment | Quadratic: 73 searches of 50 KiB on average for each candidate in a body of 100 KiB |
| **Store the body, and resume one chain of each candidate** | Chosen |

Each segment is appended to a log and scanned once. A rule whose literal occurs is tried on the
stored body. If it is undecided, 16 bytes name its first undecided chain, which is then searched only
in new bytes. The rule is tried again when that chain is decided, so at most once per chain. The
resume position is stored as a distance from the end, which usually stays the same and is then not
replicated.

The list holds 128 rules. A limit that dropped further ones would let a page with 128 harmless
literals hide an attack, so an overflow sets a bit, and the body is scanned again at its end.

The cost is that the first 100 KiB of each body that spans segments are replicated once, and held
until the body ends. That is Suricata's default limit.

## Decompression

| Option | Why not |
| --- | --- |
| Our own inflater, with its state in rows | 32 KiB of window and the code tables for each flow, and again for Brotli and Zstandard |
| zlib's `inflatePrime` at block boundaries | A block can span many segments, and no match in it would be found before its end |
| Decode from the start for each segment | Quadratic |
| **Rows hold the compressed bytes, and each thread caches decoders** | Chosen |

A cached decoder continues only if its input so far equals the log byte for byte, so the cache cannot
change a result, even after a rollback. The charge to the subscriber's budget does not depend on a
hit either. On a miss the old bytes and the new ones are fed separately, because Brotli returns no
output from a call that fails, and one call for both would lose bytes that a hit had produced.

The first version charged only new output. A sender could then repeat a miss of 100 KiB for each byte
that it sent, or let Brotli fill its window of 16 MiB and fail, and pay for neither. Each segment now
also pays for the bytes decoded so far, and a Brotli error for the whole window.

## Result

On `mobile` with all public rules at 4acb40f, the stream parsers and their rules took 30% of the
detector's samples: 11% in Hyperscan, 5% in decompression, 3% in writing and freeing logs, 2% in JA3
and other TLS buffers, and 2% in pending rules.

The property tests draw 30 rules and a conversation, and compare one segment with four random cuts,
reorderings, retransmissions and failovers, each failover on a thread with an empty cache. They passed
with 2,500 seeds each for HTTP/1, HTTP/2 and TLS at 42d3770, and run 60.
