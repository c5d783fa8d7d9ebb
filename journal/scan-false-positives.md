# Innocent sources that the scan detector blocked

## Problem

With default settings, commit 8ec9552 blocked phones behind slow servers, in an upstream outage and in
an overloaded cluster, peer-to-peer clients, and a resolver whose replies came late. Every timeout was
evidence against its source, whatever had caused it. The fix is ff52678, with 84d0f0e.

## Results

Seeded closed-loop models (`tests/unit/scan_detector/traffic_model_test.cc`). Their rates and shares
are assumptions, not measurements of a real network. The design was tuned on seeds 1 to 5; seeds 6 to
20 ran afterwards and passed unchanged. The first column is that commit's detector in today's harness.

| Innocent hosts blocked | 8ec9552, 5 seeds | ff52678, 20 seeds |
| --- | --- | --- |
| Phones; page loads | 0; 0 | 0 |
| Peer-to-peer; DHT | 50 of 50 each | 0 |
| Slow servers: steady; one burst | 50 of 50 each | 0 |
| Push server to slow phones; resolver with late replies | 5 of 5 each | 0 |
| Congestion | 150 of 150 | 0 |
| Outage of 30 s; of 395 s; of IPv6 | 100 of 100 each | 0 |
| Outage with a working resolver; ICMP errors; page loads; flapping; 95% of destinations | 150 of 150 each | 0 |
| One public address blackholed | 64 | 0 |
| Cluster stall: with phones and a resolver; one phone | 155 of 155; 5 of 5 | 0 |
| The phones of the two scanner models with an outage | 100 of 100 each | 0 |

Both versions block every scanner of the 17 scanner models. On real processes with a paused instance,
8ec9552 counted 69 failed and 131 refused of 200 attempts; now all 200 are answered.

## A burst to slow servers

Withdrawal alone does not help 120 attempts at once whose answers take 3.5 s. At 3 s they equal a scan.

| Option, on paper | Result |
| --- | --- |
| Delay the block | Changes the verdicts and counts of every real scanner |
| Block and report at once, and lift later | A false `scan` event, although no packet was dropped |
| Block at once; report at the source's next attempt, or after 0.75 s | Chosen. A scanner's verdicts are as before, and every drop has its event |

An innocent source that makes another attempt between 3 and 3.5 s still loses it and is reported, unless
its earlier answers satisfy `failure_ratio`. Its late answers then end the block. After the event only the
ratio can do that: else one slow target would free a scanner that was blocked at exactly 100.

## Outages

| Option, on paper | Why not |
| --- | --- |
| The share of failed attempts, or of failing sources | A storm of scanners raises both, and would turn blocking off |
| Targets that used to answer now fail | A row per server, and retries often go to new addresses |
| Judge each partition alone | 20 subscribers on 16 partitions are each a lone scanner |

Chosen: the answer rate collapses, and then subscribers with a record of answers fail. Failures are
judged by the time of their attempt, so the end of an outage is known 3 s before it matters, and 100
probes that start 0.2 s after it all count.

The first version failed 7 of the 37 models, for four reasons (totals of 5 seeds):

| Symptom | Cause | Change |
| --- | --- | --- |
| 16 blocked in four outage models | A partition with only never-answered subscribers never asked the shard | Any failure starts the reports |
| 188 of 200 worms blocked | The blocks themselves made the answers collapse, and refused attempts look like timeouts in the process phase | Each failure that is older than an answer costs reputation |
| 26 blocked at 95% loss | Probably retries, which lifted single slices above half of a young baseline | End at three quarters; the baseline rises faster |
| 13 blocked in congestion | Retries tripled the load, so answers never collapsed, and 17% timely answers is close to `failure_ratio` | Many late answers count as an outage |

## Time inside the cluster

Stamp time runs on while packets wait for a function, so the detector must be told the delay, and the
verifier must learn the same value. It sees only each record's kind, time and body.

| Option | Result |
| --- | --- |
| Rely on outage detection | Needs five subscribers with a history |
| The leader inserts a record | No edge has it, so no verifier has it |
| The edge inserts a record | Every edge and the replayer's pairing of outcomes must know it |
| The four lowest bits of a live stamp time hold the delay's logarithm | Chosen. No message changes, and a stamp is up to 15 ns late |

Only packets carry the delay, because the verifier sees no ticks. If a partition stamps no packet during
a stall, the attempts just before it still time out, and their answers are late ones.

## Late replies

A set of the servers that subscribers use would let a scanner gain immunity through one accomplice.
The detector keeps the public tuple of each translated UDP flow instead, at 32 B per flow.

## The thresholds of the exemptions

Outages are judged per IP version and per public address. One lasts while answers from upstream have halved or many are late, and
several subscribers that usually get answers fail, four times as many as do not. An IP version also has an outage while no subscriber gets any
reply, and two keep failing on port 80, 443 or a service that usually answers them.

A block by timeouts waits for late answers for a quarter to a half of `attempt_timeout`. A *service* is one remote port below 1024, or all higher ports together.
