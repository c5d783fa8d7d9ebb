# The size of the IDS

## Problem

The [normalizer](ids-normalizer.md) was to make `src/functions/ids` 2,000 lines shorter than the 25,331 of af29a0e. At da0542ab it was 2,402 shorter.
Speed work and new alert fields then added 2,362. **At 5b77eec4 it has 24,771 lines, which is 560 fewer, so the goal is missed.** It could be met only by making an instance
about a sixth slower, and instances [limit the main benchmark](instance-roofline.md).

## Method

Each candidate was switched off or replaced in the program of [instance-roofline.md](instance-roofline.md#method). The variants ran at the same time on one CPU of a busy
Emerald Rapids VM, once unless a range is given. Percentages are of the whole program on `mobile`, and of the IDS with its standby on 30 copies of the applications.
Every variant gave the same hash of actions and events. Code stays if 100 lines save about 1%.

## What was replaced or deleted

| Change | Lines | Cost on `mobile` | On the applications |
| --- | --- | --- | --- |
| zlib instead of our own DEFLATE decoder | −472, and −163 of tests | 1.2% | 1% of the instructions |
| No AVX-512 search for one literal, no sets of register filters, and no filters for message buffers | −64 | 0.2 to 0.7%, only with AVX-512 | 0.9 to 1.4%; loading takes 7% less |

Debian 12 has no zlib-ng. ISA-L and libdeflate [do not return each byte with the packet that completes it](ids-inspection-cost.md#what-failed-or-was-not-built).

## What stays

| Candidate | Lines that would go | Cost on `mobile` | On the applications |
| --- | --- | --- | --- |
| Vectorscan 5.4.9 for the table of literals | About 480 | 10% | 16%, and the rules load in 1.36 s instead of 0.40 |
| Vectorscan for the register filters too | About 1,250 | 13% | 21%, with the same loading time |
| No fast path | 237 | 4% | Not measured |
| No AVX-512 at all, before the deletion above | About 125 | 0.5 to 2.8%, in three runs | 1.6% |

The percentages for Vectorscan are the increase of the IDS's time alone, since the other functions ran 5% faster beside it. `hs_compile_lit_multi` refused one of the sets, so the prototype passed
escaped patterns to `hs_compile_multi`.

## The lines since da0542ab

| Purpose | Lines |
| --- | --- |
| Faster scans and fewer searched rules | 850 |
| The fast path | 237 |
| Smaller flow state, with its migration | 160 |
| Identities, Community IDs and message fields in alerts | 276 |
| Suricata's meaning of keywords, and missed signatures | 226 |
| The normalizer: quoted identifications, replays and limits | 75 |
| NAT64, pools and the release's settings | 18 |
| **Sum** | **1,842** |

A search for repeated runs of five lines found only declarations and tables of the same shape, and a search for unused names found none. Of the replaced hypothesis tracking, only
the migration of stored state remains. The lines that clear the vector registers after xxHash repeat `src/base/long_hash.cc`, which a function cannot include.
