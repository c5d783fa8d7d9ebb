# The CPU time of an instance

## Problem

Instances limit `mobile`, `small` and `connections`, and `mobile` had hardly been profiled. A packet took 2,040 ns there and
740 ns on `operator`. Under callgrind the two had 9,500 and 5,400 instructions, and 77 and 21 mispredicted branches.
The difference is nearly all in the detector, and mostly HTTP, which has 7% of the bytes.

## Method

As in [compute-cost.md](compute-cost.md), the binaries of a comparison took turns on one CPU of a busy Zen 5 virtual machine. A
temporary program ran one of 12 partitions with 4 million flows in all, batches of 256, payload waivers, a standby and a replica.
The detector's own filters were limited to AVX2, as on Zen 3. Times are thread CPU time in ns per packet for the parser, the four
functions and the standby, without sockets.

**Each comparison ran once, and unchanged parts differ by about 3%.** A smaller gain is therefore not established, and only the
two figures of one cell compare. No change altered the hashes of the actions, the events or the final tables.

## Changes

| Change | `mobile` | `operator` | Others |
| --- | --- | --- | --- |
| [A literal scanner instead of Hyperscan](ids-literal-scanner.md) (4a9c373) | 2,027 to 1,776 | | |
| Least recently used body decoders (6f60d9b) | 1,776 to 1,757 | | |
| Fewer instructions in the vector filters (dad8aea) | 1,757 to 1,738 | 733 to 731 | |
| Prefetching blobs, log pages and their quotas (dae9cd1) | 1,371 to 1,345 | | |
| Prefetching literals and stream rules; buckets in `KeyIndex` (851152f) | 1,345 to 1,296 | | |
| Row comparison with AVX2; the tables' timer bounds in one array (20d5462) | 1,274 to 1,288 | 613 to 594 | `connections`: 1,030 to 1,003 |
| A shorter path for packets that match no rule (f928778) | 1,410 to 1,381 | 766 to 731 | `small`: 824 to 775 |
| The same for the rate limiter and deferred packets (6867541) | 1,381 to 1,374 | 731 to 735 | `small`: 775 to 767 |
| Prefetching payload (bef5d33) | | 696 to 703 | Batches of 1,500: 578 to 562 |
| Row handles of two words (db4ab76) | | 703 to 695 | `connections`: 1,057 to 1,043 |

One comparison of all of them together took `mobile` from 1,766 to 1,383 ns, or 22%. For `operator` and `small` the steps add up to
about 7%; they were not compared as a whole. Nothing was changed for `shared`.

The payload prefetch stays for a real cluster, whose input is colder. In one pair of profiles the checksum and the text filter went from
1.7 to 1.1 times the samples of the unchanged rate limiter, and the executor's loop from 0.9 to 1.1. The busy times of two pairs disagreed in sign.

## Wrong guesses

- I expected collisions in the decoder cache to explain most of zlib's 4%. It still has that share.
- I expected time to follow the instruction count. Removing 100 of the rate limiter's 430 instructions saved about 5 of 100 ns.
  A quarter of that function's samples then waited for a row handle that was stored in parts and copied whole.
- `std::ranges::copy` from a `string_view` is no `memmove` in libstdc++ 12, and cost over 200 instructions per segment.

## Not kept

| Attempt | Result |
| --- | --- |
| Profile-guided and link-time optimization, after all the changes | `operator` 685 to 615, `mobile` 1,455 to 1,355. The largest gain that is left, but it needs two builds and a training run |
| Link-time optimization with an inlining threshold of 1,500, before the shorter paths | `operator` 651 to 596, `mobile` 1,566 to 1,535. The SDK's libraries would hold bitcode |
| Calling `prefetch_rows` once per train and direction | `operator` 756 to 745, `small` 730 to 712, `connections` 1,290 to 1,304 |
| Taking timers from the tree for up to 32 ms at once, with a deferred write of the slot bitmap | `operator` 745 to 735, `connections` 1,304 to 1,276. The deferred write hid a free slot from `visit_free_slots` |
| Prefetching for 128 shared operations instead of 32 | 57 to 53 ns per operation in the shard |
| Keeping conditional moves that the compiler turns into branches | `operator` 578 to 590 |

## What remains

On `operator`, about 15% of an instance's time waits in the prefetch bursts, and no other symbol has over 6%. On `mobile`, the HTTP parser and
its rules take a fifth, of which zlib is a quarter. The literal scan of streams and the searches of stream rules take a tenth each.
