# The chain's cost after the bug fixes

## Problem

[Alternating runs](cost-of-the-first-bug-fixes.md) had shown 12% more busy time per packet since 290a17b4, and one machine needs a quarter less than at that commit.
**The 12% do not repeat: the chain takes 2% more, and a whole cluster at most 2%. No experiment below gains 6%, so the chain's code is unchanged and the target is missed.**

## Method

On the busy Emerald Rapids virtual machine, two clusters that ran one after the other differed by half, in every role. So the programs of a comparison ran **at the same time on the same CPUs**,
where they meet the same noise. Only the figures of one comparison are comparable.

A temporary program ran one partition of 133,000 flows at 170,000 packets/s in batches of 300, with the public rules, the live clock, waivers, deltas, a standby and one replica.
It printed thread CPU time, and hashes of the actions, events, deltas and tables. Such a comparison resolves about 1%. `bench --in-process` cannot stand for it: it has no live clock, waivers or deltas, and its
limiter takes 60 ns. Each record needs its batch's time and a wait code; with a time of its own, the limiter wrote twice the history rows.

## The regression

In ns per packet, from 290a17b4 to 4a32e421, without PGO. Each row is one comparison.

| Workload | NAT | Scan detector | Limiter | IDS | Sum, with parser, standby and replica |
| --- | --- | --- | --- | --- | --- |
| `mobile` | 209 to 217 | 178 to 192 | 240 to 241 | 1,504 to 1,523 | 2,440 to 2,484 |
| Another seed | 198 to 203 | 168 to 183 | 222 to 224 | 1,366 to 1,385 | 2,248 to 2,293 |
| Batches of 20, and 2 MB written before each | 420 to 436 | 407 to 434 | 458 to 467 | 2,235 to 2,287 | 4,253 to 4,379 |
| `operator` | 164 to 168 | 136 to 149 | 136 to 130 | 997 to 1,004 | 1,828 to 1,843 |
| `small` | 135 to 139 | 111 to 121 | 110 to 113 | 661 to 672 | 1,238 to 1,268 |
| `connections` | 247 to 251 | 246 to 255 | 102 to 101 | 627 to 620 | 1,651 to 1,650 |
| `shared` | | 314 to 332 | | | 366 to 386 |

Under callgrind, a packet of `mobile` went from 8,201 to 8,265 instructions, and no function gained more than 9. One of `connections` went from 10,279 to 10,417.
The fixes up to d19dd892 add nothing to `mobile`: 2,297 ns against 2,293, and equal instructions.

Three pairs of verified clusters shared two CPUs, each with 3 store nodes, 2 instances and 60,000 packets/s, flushed every 8 ms:

| Seed | Instances | Store nodes | Generator |
| --- | --- | --- | --- |
| 1 | 3,571 to 3,565 | 3,554 to 3,584 | 1,508 to 1,614 |
| 2 | 3,892 to 3,843 | 4,082 to 4,024 | 1,757 to 1,782 |
| 3 | 3,625 to 3,668 | 3,804 to 3,808 | 1,560 to 1,652 |

They do not poll, and their rate is low. So a cost that appears only at millions of packets per second is not excluded.

## What a packet writes

| Function | Rows | Bytes of delta | Largest table |
| --- | --- | --- | --- |
| NAT | 0.21 | 4 | |
| Scan detector | 0.16 | 5 | |
| Limiter | 0.51 | 19 | `subscribers`: 0.33 rows and 14 B, or about one change per train |
| IDS | 0.68 | 55 | `pages`: 0.37 rows and 44 B; [they cannot be omitted](instance-roofline.md#what-failed-or-was-not-built) |

A standby takes 7% of the sum and a replica 3.4%. So with three replicas, applying deltas is 16% of the chain's cost.

Batches of 2 packets take 17,100 instructions per packet, so a batch has a fixed 18,000, with the rows that its trains would have shared. Across comparisons, batches of 20 add about 18 µs each, and 40 µs with an evicted L2 cache.
That includes eight readings of the thread's clock, and is at most a fifth of the 200 µs that a batch takes in a cluster.

## Experiments

| Change | Result, against the unchanged program | Verdict |
| --- | --- | --- |
| Non-temporal prefetches of a delta's rows, to keep the rules in L2 | Standby 252 ns against 180, replica 144 against 85; the IDS equal | Worse |
| Prefetching those rows into L2 only | Sum 2,544 against 2,557; 2,607 against 2,636 with 1 MB written before each batch | No gain |
| A second prefetch round for the limiter's history page, whose search had 26 ns in 10 instructions | Limiter 249 against 249 | No gain |
| Prefetching payload while parsing | Parser 61 against 54, IDS 1,539 against 1,559 | No gain |
| The program's code in huge pages, in a cluster with batches of about 40 | Instances 5,563 against 5,611; store nodes 7,995 against 7,543 | No gain |
| [ThinLTO, and training on a gateway](profile-guided-build.md#the-gateway) | About 2%; 3% of a gateway | Only the training is kept |

## What stands in the way

The profile is as flat as [before](instance-roofline.md). The literal scans have 10% of the time, all prefetching 8%, and no symbol over 3%. Hiding further misses gained nothing,
so only fewer instructions would help: a quarter less time means about 2,000 of a packet's 8,300. The [bounds for removing whole steps](instance-roofline.md#the-search-for-whole-steps) still hold, and none reaches that.
