# Synthetic traffic

## Problem

The generator shares 32 cores with a cluster that needs nearly all of them, so it may cost 100 to
150 ns per packet. Every packet must still be verified, and 125 million packets of 800 B do not fit
in memory. The stated shares must hold at whatever rate a search tries.

## Regenerate instead of record

A partition's stream depends only on the seed, the rate changes and the NAT's translations. The
translation is the one input from outside, and its arrival time must not change the stream. So a
flow's second packet is due 300 ms after its first, and the partition waits if the answer is missing.

If a flow kept its table entry during those 300 ms, few flows at a high rate would leave no entry to
send on: 1 Mpps has 4,800 handshakes in flight. So the successor waits in a queue while its
predecessor keeps sending, and the number of established flows is constant.

Measured in one thread with 4 M flows, on a busy 32-core VM, one run each, in CPU time:

| Workload | Generate | Generate and digest |
| --- | --- | --- |
| `operator` | 70 ns | 120 ns |
| `small` | 52 ns | 73 ns |
| `connections` | 57 ns | 81 ns |
| `shared` | 36 ns | 59 ns |

Debian's `XXH3_64bits` takes 162 ns for 1,400 B and 63 ns for 400 B. Its dispatch entry point takes
54 and 33 ns, so the digests use that.

## Shares that do not depend on the rate

- **Flow sizes.** Drawing a size per flow is not stationary: flows that all start together end
  faster at first than later, so the rate of new flows would drift during a search. Instead each
  table entry has a fixed probability of ending its flow after a train. A mixture of geometric sizes
  has a Pareto tail, and is memoryless. The price: large flows live longer but are no faster, so none
  reaches the IDS's stream depth in a run.
- **Zipf load.** With exponent 1 the first of 400,000 subscribers would carry 7%, or 3 Gbit/s. An
  offset of 400 ranks brings that to 14 Mbit/s and keeps the tail.
- **2% over a limit.** The generator mirrors the token buckets of a few throttled subscribers, and
  sends to them until 2% of all packets were refused. That also predicts the exact number of drops.
  The first plan was 64 kbit/s. With 64 B packets at 10,000 packets/s it dropped nothing, so it is now
  8 kbit/s.

## What failed

In `connections`, handshakes first had priority over new SYNs. The SYNs then bunched up behind them,
and a test of 2 s ended 36 connections short of 142,857. SYNs now come first.

The first in-process run started its clock right after the opening. It covered 0.6 s of traffic,
half of it before any handshake was due, and showed a mean of 822 B. It now has the same warm-up as a
cluster run, and shows 801 B.

## Real protocols

`operator` has random payload and no flow that reaches the stream depth, so it hid what the IDS costs on
text, and what skipping long flows would save. `mobile` (f07cb4c) keeps its subscribers.

- **Bytes beyond the first MiB.** With 4 million flows, drawn sizes would need minutes to reach 70%. So
  one flow in 1,000 sends its first MiB during the opening, and never ends.
- **Shares.** Each kind of train is sent while it is below its share of the bytes so far. Only the table
  of packet sizes needed tuning.
- **Payload** is copied from 512 exchanges of each protocol. A TLS flow needs no state for its records:
  its initial sequence number is chosen so that they start at multiples of 16,384.
- **The live clock.** The verifier needs each batch's stamp time, so the generator records it. The
  opening runs as fast as the cluster allows, which would stretch its handshake delay of 300 ms past the
  scan detector's timeout; there it is 2 ms.

Suricata 7.0.10 identified every TLS, QUIC, HTTP and DNS flow that had payload in 400,000 packets, with no anomaly.

With `bench --in-process --threads 1 --partitions 2 --flows 200000 --rate 400000` on a busy machine, and
before any tuning, the IDS took 6,380 and 5,909 ns per packet (`operator`: 457 and 483). The generator
took 248 and 252 ns (121 and 127), so it is not yet as cheap. The guess is cache misses in its 20 MB of
content; that was not measured.

## NAT drops in long runs at a low rate

A run of `mobile` with a million flows at 0.27 Mpps had 41,000 `no_mapping` drops in 600 s that were no probes. At that
rate a flow gets a train about once a minute, so some QUIC flows are idle beyond `udp_timeout`, and the generator keeps
sending to their old ports. `bench --in-process` with a tenth of the flows and of the rate confirms it, one run each:

| Packet time | 174 s | 405 s | 453 s | 645 s | 757 s |
| --- | --- | --- | --- | --- | --- |
| Unintended drops, `udp_timeout = "300s"` | 0 | 557 | 1,286 | | 6,883 |
| The same with `"7200s"` | | 0 | | 0 | |

That interpolates to 4,000 at 600 s, a tenth of the original count. The NAT is right, and the workload stays as it is.

## The rules as implemented at commit deb23283

| Property of `operator` | Value |
| --- | --- |
| Subscribers | One per 10 flows, up to a million; the first 1% carry 35% |
| Flows | 70% TCP, 35% IPv6, with Pareto sizes. One starts per 62 packets |
| Packets | Mean 800 B; 85% of bytes inbound; random payload; trains of 1 to 8 |
| Scanners | 1% of attempts, half of them subscribers' |
| Plans | 2% of packets exceed a limit; 5% are under an aggregate plan |
| IDS | 1 MiB depth, 5,000 generated rules, and one split signature per 10,000 packets. `--rules FILE` replaces all but the signatures' 64 rules |

Unlike in a real network, every flow is equally likely to get the next train, so caches miss and all payload is
inspected. Closed TCP connections expire from the NAT after 5 s.

### Mobile

These shares are assumptions, not measurements of a network.

| Property | Value |
| --- | --- |
| Bytes | 54.5% TLS, 35% QUIC, 7% HTTP, 3.5% DNS and other UDP |
| New flows | 64% TLS, 18% QUIC, 12% DNS, 6% HTTP. Half of the handshakes are resumed |
| HTTP bodies | 40% text, 30% gzip, 20% images, 10% zeros |
| TCP | Valid, and each train of a flow other than a bulk one is acknowledged |
| Bulk flows | One per 1,000. They pass their first MiB in the opening, and have 70% of the bytes |
| Rules | `--rules FILE`; else `$CHAINKEEPER_CAPTURES/rules/et-open-2024-04.rules.gz`; else generated, with a warning |
