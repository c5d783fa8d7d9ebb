# Policing by arrival time

## The problem

A backlog reaches the limiter faster than it arrived. The limiter guessed the delay from six bits of the stamp, and lent tokens for it.
That broke its bound. `policing_record_test` shows it with the earlier build: a bucket of 10,000 bytes passed a burst of 70,923, and an
aggregate of 340,000 one of 1,102,482.

## One gateway, and several

With one gateway, a plain bucket on `Packet::arrival_time` is exact. If only one of a subscriber's gateways stalls, arrival times go back.

| Option | Result, on paper |
| --- | --- |
| Police a late packet at the latest arrival time | Keeps the bound, but the stalled gateway's backlog is one burst |
| Test each late packet against all passed packets, exactly | Needs a record of every packet: 16 more bytes of delta each |
| Sums of passed bytes per period, and the same test | A late packet must shift the later ones, so it reads every later period |
| Keep only the last few gaps in the row | The error grows with the stall: 140 ms of tokens after 5 s, with 14 gaps |
| Record only while the progress record is late | The first 0.3 s of a stall are missing, which is more than many bursts |
| **Take the oldest unused tokens since the arrival** | Chosen |

A bucket is a stream of tokens, each of which is discarded burst / rate after it was generated. The promise counts the packets that
arrive *and leave* within T, so a late packet may use any token from those that the bucket held at its arrival, up to the present. Nothing
needs to shift. The used tokens are the busy periods of a work-conserving queue, and those do not depend on the order of service. So
conforming arrivals find their tokens in any order.

## What the history costs

It must exist before anyone knows of a stall. A row therefore counts its used tokens, and writes them to a page of slots once they reach a
sixteenth of the burst. A packet in order costs two comparisons and one more changed word, which holds that count and the latest arrival.
The row grew from 104 to 120 bytes. In capture time nothing is late, and nothing is recorded.

Unrecorded tokens, and those of a slot, count as the newest that they can be. That moves a packet later by at most two slots, so arrivals
within 7/8 of the burst lose nothing. The last eighth is a limit of finite memory: two sequences with the same sums per slot can need
opposite verdicts for a late packet. The limiter then drops, which keeps the bound.

**Independent model-run review:** checked; **no inherent limit.** The two sequences are equal only in the chosen summary, and the table above has an exact option. The next section closes the last eighth.

## An exact history

A stalled gateway can hold a burst of any time, so an exact verdict needs the exact tokens that were used since then. They are one range for each time that the bucket was full.

| Option | Verdict, on paper |
| --- | --- |
| Slots of 1 ms | Exact, but a light subscriber needs a page for each packet |
| One log per partition, linked by bucket | The cheapest to write. A late packet needs an index, so it is two structures |
| Sorted chunks per bucket | A late packet splits a gap, and flows that take turns shift thousands of rows |
| **Three ranges in the row, and pages that overflow into finer cells** | Chosen. Nothing moves, a search reads at most six pages per range, and a late packet joins the ranges that it has passed |

A range that ends before the progress record is overwritten, so a subscriber with up to three trains per 0.3 s needs no page. The row grew from 120 to 144 bytes, and a train changes one more word.
Above 3/4 of the table, small ranges join the next one, which is the former summary with its 7/8. That is a finite resource, and errs towards a drop (`NearlyFullTableCostsSevenEighthsOfTheBurstNothing`).
Arrivals that use the whole burst now lose nothing, through four stalling gateways or in a random order over 20 s.

## Grants for aggregates

An aggregate needed one operation per packet, and kept its subscribers' buckets in the shard, with five operations to move them.

| Option | Result, on paper |
| --- | --- |
| Grants that expire after L, sized by recent demand, with refunds | A quarter of the burst in one period makes the next period's requests 1.25 times that, unused. With L at a sixteenth of the refill, the sum was 1.05 bursts, so conforming arrivals could lose |
| Refunds | Not safe: a token that returns after the bucket was full is one too many |
| **A fixed reserve per partition, without expiry** | Chosen |

Each partition holds at most R unused tokens, and the shard's bucket is smaller by S, the sum of those. So at most (burst − S) + rate × T + S
pass. Requests exceed the arrivals by at most S. The shard rations below H, so arrivals with a burst σ lose nothing if σ + 2S + H, plus the
errors of late packets and slots, is at most the burst. S = 7/32, H = 4/32 and errors of 4/32 leave **5/16**, where a quarter was asked for.
The rate's share is 90% only to bound the search of the ledger. A saturated plan passes at least rate × T + burst − 2S − H.

At full load a plan makes 5.2 requests per partition and refill time, and at least one per second for each active partition.

Only the complete phase sees a grant, so the subscriber's real bucket moved there, and a shadow in the process phase counts the demand.
A wrong guess: that the shadow could decide alone which packets get tokens. The aggregate's drops empty it, so they cost the subscriber its burst after all.
Counting every packet instead lets one flood reserve the plan. Now a window also covers the shadow's excess, but only after the partition was rationed, and
only from a half-full bucket.

A small aggregate has no room for reserves, and is asked for each packet. A first version kept a balance of refused bytes per subscriber there.
It could not spend a remainder below one packet, and dropped 100 of 2,366 packets that the model passed. The shard now follows the bucket of a
subscriber that it has refused, and the earlier exact model test passes unchanged.

## The shard's ledger

A replay's bound is in capture time, so a partition that lags must not use later tokens, and the subscribers' rule does not apply. Taking the oldest
free tokens without shifting would delay it by up to σ / (rate − the others' rate), which is three refill times at 85% load. Requests are rare, so
the ledger makes the exact test, on slots of 1/32 of the refill time. A replay bounds no lag in time, so the slots are a ring of fixed size.
With a live clock, the shortest lag of a partition's requests is taken as its clock offset.
