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
