# Several functions in one instance

## Problem

A batch visited four instances in turn. Each parsed it, answered it and had its own standby stream, and the
leader parsed it once more to write descriptors (`roofline.md`).

## Design

A segment is the unit of dispatch, placement and scaling. State, deltas, shard requests and results stay per
function, so the log entries, the saved state and the verifier did not change, and a planned stop can change the
segments. Stable IDs came later (`chain-changes.md`).

- One parsed batch serves all functions. Function k + 1 takes it when function k has run its complete phase, and
  so no longer reads it. Each function keeps its own position, so one that waits for a shard holds up no earlier one.
- A committed delta can arrive while the functions are at different positions. Each takes the phases that it has not run.
- If every segment reads payload, the leader does not parse, and the instance returns the parser's drops. The
  gain of that was not measured by itself.
- `ClusterLayout` was part of the saved format, so a new field would have changed it silently. The manifest now has
  structs of its own.

The first simulator runs failed in the oracle, not the product: it looked for the dispatch to the first payload
function, which no longer starts a message.

## Gain by itself

All figures: 32 Zen 3 vCPUs, `operator`, trials of 3 s, verified. One binary ran both layouts in turn, with
15 store nodes, 12 partitions and 4 generator threads. Busy ns per packet with 6.25 Mpps offered, which overloaded all:

| Run | 8ec9552: stores, functions | One function per instance | One segment |
| --- | --- | --- | --- |
| 1 | 2,039, 2,083 | 2,286, 2,789 | 1,816, 2,134 |
| 2 | 1,650, 1,706 | 2,120, 2,383 | 1,775, 2,066 |
| 3 | 2,075, 2,020 | 2,095, 2,097 | 1,359, 1,550 |

The host withheld 0.1 to 3% of the CPU time, so the columns compare only roughly. A segment saves 15 to 31% of those
two roles. The median delay at 4.5 Mpps was 46.7, 12.4 and 3.2 ms with separate instances, and 2.6, 1.8 and 1.4 ms
with one segment. Separate instances cost more than in 8ec9552, because the fixes of wrong answers added work; that was
before the tuning in `compute-cost.md`. Hops and messages per batch were not counted.

## Layouts

| Store nodes, partitions, instances, threads | p99 at 5.0 Mpps, ms | At 5.6 | Longest delay after a kill at 3.7 |
| --- | --- | --- | --- |
| **12, 12, 12, 6** | 3.4, 5.0 | 4.8, 5.9 | 9, 13 |
| 12, 11, 13, 6: two instances hold only standbys | 5.5, 2.6, 3.9 | 5.3, 940, 5.8 | 14, 14, 17 |
| 12, 24, 12, 6 | 7.0, 8.5, 8.9 | 20, 1,091, 382 | 30, 206, 11 |

With 15, 12, 12, 4 the generator was 98% busy. With 12, 9, 9, 9 the instances failed at 4.5 Mpps. With 9, 14, 14, 7,
one run carried 6.25 Mpps at a p99 of 83 ms. I expected idle standbys to win after a kill, but at this rate one
instance still carries two partitions. They should matter at a higher one.

## Profile and roofline

Shares of each role's samples with 6.25 Mpps offered, of which polling is 10 to 20%:

| Role | Copies of payload | Next |
| --- | --- | --- |
| Store nodes | 19% from sockets, 7% into the entry | Applying deltas, 7% |
| Instances | 10% from the socket, 2% in the IDS | Prefetching rows, 10%; checksums, 4% |
| Generator | 20% into the socket, 3% to write | Reading outcomes, 5% |

The sum at the highest rate is 3.7 to 4.0 µs, against 5.0 to 5.2 for 8ec9552 on the same machine and the floor of
2.4 µs in `roofline.md`. At 80% of 30 CPUs, 6.25 Mpps allows 3.8 µs and 9 Mpps 2.7 µs. So the first target needs an even
load more than less work: one store node is 93 to 98% busy even at 3.3 Mpps, probably the one that leads both a
partition and the rate limiter's shard. `two-cpus-per-partition.md` continues from there. The second target needs fewer copies.

## Reusing buffers: no gain

I guessed that the copies were slow because their destinations were cold: the allocator spreads batches over about
eight size classes. Commit 0c58829 reuses the first free of 24 buffers, for entries and for received messages.
In four alternating pairs the stores took 2,654, 2,205, 2,152 and 2,331 ns before, and 3,629, 2,335, 2,112 and 2,088
after. The host withheld 8 to 35% of the CPU time. Relative to the unchanged generator the medians were 2.04 and 2.00,
so it was removed. A quiet host could still show a small gain.
