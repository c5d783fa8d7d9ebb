# The spacing of frames

## Problem

[Through gateways](time-breakdown-through-gateways.md), a leader with 3,300 packets/s exchanged 4,800 datagrams per second with its 14 edges. A gateway spaced its frames by the latency target less twice
the round trip, which is 0 where messages cost most. A backlog left in one frame per pacing step, whatever the flags said. A late answer caused probes and queries every few milliseconds.

## Rule

If the messages of one round cost M, a spacing T gives them the share M / T of a CPU. With a share p for packets, a packet waits about T + L0 / (1 − p − M / T). The minimum is at T = (M + √(L0 · M)) / (1 − p).
Neither p nor L0 can be measured, so `FrameSpacer` uses T = M + 2 √(L · M) with the observed latency L. `FrameSpacerTest` compares that with a search in the model, over a fiftyfold range of M. The worst case is 1.51 times the minimum.

M is three times the elapsed time of the process's `sendmsg` calls for frames, less a part for their bytes. A leader adds six sends per batch. It names its spacing in each datagram, the gateway computes one from its own sends,
and the longer applies. Probes, queries, feedback and acknowledgement entries wait for it too, and so does a backlog.

| Option | Result |
| --- | --- |
| One frame in flight per stream, as in RFC 896 | Rejected on paper. Only a saturated host then lengthens the round |
| T in proportion to the latency | Rejected on paper. The latency grows with the batch, so T diverges once the product of both factors reaches 1 |
| T in proportion to the shortest round trip | Rejected on paper. It fits these machines, and delays a long link with cheap messages for nothing |
| Also count the time of TCP sends | Built. In the simulator, shard requests and probes, which no spacing saves, raised T to 49 ms and the wait to 124 ms. Without them it was 73 ms |
| Count every bulk datagram | Built. The tunnel of a blocked connection then caused waits of over 350 ms in one of 300 seeds |
| The leader names each batch's closing time | Not built. By arithmetic it saves 15 to 25% of the messages at equal delay, and nothing with 60 edges. A late gateway would need a second batch |
| A factor of 6 instead of 3 | On 60 machines at 0.56 Mpps, with half as many flows, the median host went from 62 to 55% of its core, and the median delay from 26 to 38 ms. At 1.4 Mpps nothing changed, since bytes then dominate |

On 500 machines a saturated leader still named 14 to 45 ms, while each of its steps took 100 to 400 ms, because its latency was clamped at 30 ms. The spacer's now goes up to 400 ms. That was not measured by itself.

At first the spacing also delayed the batches of a single edge. That raised the benchmark's median delay at 1 Mpps from 0.8 to 1.4 ms, since its generator keeps its own interval. Now only batches of several edges wait.

**My mistake.** The streams to one store node shared the time of their last flush, and each added its own spacing. The stream with the shortest spacing then starved the others for seconds. A model-run test of the gateway's credit
found it. A frame's time is now fixed when it opens.

## On 60 machines

The question was whether this reaches 1.4 Mpps at a p99 of 100 ms, and whether the factor is right. One machine cannot tell: a send costs 5 µs on loopback, and a packet 60 to 70 µs on those machines, mostly outside our processes.

These are single runs of 10 or 15 s on three different clusters, with the normalizer. Cells are the median gateway's p50 and p99, in ms. The [final runs](time-breakdown-through-gateways.md) alternate.

| Build | 0.14 Mpps | 0.56 | 0.8 | 1.0 | 1.4 |
| --- | --- | --- | --- | --- | --- |
| 4a32e421 | 26; 160 | 95; 11,375 | | 228; 10,972 | 633; 17,482 |
| The spacing, with my mistake, and fewer handovers | 20; 23,220 | 26; 24,897 | | 44; 20,670 | 121; 11,543 |
| Without the mistake, with the new credit, and the balancer switched off | | 26; 75 | 31; 82 | 39; 235 | 103; 3,976 |
| The same with `normalize = false` | | 24; 84 | | 29; 79 | 36; 391 |
| With the repaired balancer, as committed; 0.8 followed a domain's cut | | 25; 76 | 31; 510 | | |

So the spacing repairs the median by itself, and the tail needed the other two changes. At 1.0 Mpps a host's received packets fell from 4,700 to 1,900 per second, and an edge's from 6,900 to 1,700. The spacings were 16 to 31 ms.

## Other changes, on one machine

`scripts/gateway-load flows vxlan 1` with 256 partitions at 40,000 packets/s, on a busy machine. The first two rows alternated.

| | Gateway, µs per packet | Cluster |
| --- | --- | --- |
| 4a32e421 | 17.8, 18.5, 18.3 | 69, 69, 75 |
| Only due streams and schedulers are polled, small frames share packets, and the spacing | 12.3, 13.0, 12.5 | 70, 71, 72 |
| The same without the spacing | 16.8, 11.8, 13.5 | 74, 54, 56 |

The first two changes were not measured apart. With 24 gateways on that machine, no build differed from another beyond the noise of 20%.
A leader also polls only the edges that have input or a deadline. With 14 simulated edges, that took those functions from 3.2 to 2.3% of the simulator's time, and it matters only with many more.

## Cost

The spacing is 0 at light load, and a packet after a pause leaves at once. Under load on costly machines, a packet waits for up to two spacings, and a lost datagram is probed for two spacings later.

## What stands in the way

**The normalizer's copies.** At 1.4 Mpps a host receives 11 MB/s from its edges and sends 41. By a rehearsal on one machine, half of that is the unacknowledged TCP payload in deltas, for two followers and the standby. Without the normalizer, the median host had 30% of its time left
at 1.4 Mpps, against 12%, and 1.0 Mpps held instead of 0.8.

| Idea | Why it was not built |
| --- | --- |
| A delta refers to the bytes of its stamp | Only one of the three receivers has them, so it saves a sixth of the bytes |
| The standby gets deltas from the follower on its host | Another sixth. It changes how a standby is known to be warm |
| Digests instead of bytes | A retransmission with other bounds cannot be compared, and dropping it stalls the connection |
| Merge the deltas of the deferred follower and the standby | The bytes live for a round trip of the connection, so both would lag by hundreds of milliseconds |

**The slowest machines.** Each host has one partition, and each gateway a fourteenth of the packets, so neither can give a part away. In the third row, two edges lost about half of their time to the hypervisor, and one had a p99 of 198 ms at 0.28 Mpps.
