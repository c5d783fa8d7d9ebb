# Payload bypass

## Problem

`mobile` put over 3,000 B on sockets for each packet of 797 B, and the IDS skips 70% of its bytes
because they lie beyond `stream_depth`. Those bytes were sent, logged, replicated and dispatched unread.

Letting a function waive them is simple. The difficulty is that a waiver reaches the edge a round trip
late, so *which* records lose their payload depends on the rate and on faults, and the results of `run` must not.

## Options for determinism

| Option | Result |
| --- | --- |
| A waiver of record *n* applies from record *n* + *L*, and the edge waits for that outcome | Rejected on paper. It caps the records in flight at *L*. An *L* that covers withheld commits exceeds most captures, which would then never bypass |
| Record for each packet whether it was omitted | Rejected on paper. The verifier would pass a function that ignored missing bytes, and results would still vary |
| An accepted omission must have no effect, and the verifier executes such packets whole | Chosen (44de966, a573539). A history marks only refused packets, and every verified run compares on with off |

The third option forced two things. The IDS keeps no "waiver sent" bit, since rows would then depend on
timing; it repeats the action for each whole packet, which also repairs a lost waiver and serves a second
gateway. And the edge verifies the checksum, because the IDS inspects a corrupt segment even beyond the depth.

## Reused ports

My first plan was that a SYN erases its flow's entry. That fails twice: a waiver of the old connection can
arrive after the SYN has left, and behind a NAT the two directions have different keys.

| Option | Result |
| --- | --- |
| A SYN voids all waivers with its remote endpoint | Estimated: a popular server would void its waivers every 3 ms |
| Every SYN writes its record number to a hashed array of 4,096 slots | Estimated: collisions void each waiver every 100 ms at 6 Mpps |
| The same, but only for address pairs that have a waiver | Chosen. A pair's first waiver only registers it, which costs one more round trip |

Keys without ports also cover a SYN in fragments. With these barriers disabled, three tests fail,
among them the comparison of on and off over 45,589 packets, of which 14,556 lose their payload.

One cause remains for a single edge: the NAT reassigns a public port to a flow without a handshake. The
edge cannot foresee that, or what an SDK function will refuse, so `run` repeats such a run without the bypass (8f83825).

## A stale clock

The edge library reads no clock, and an idle edge is not polled. The simulator showed the first packet
after a pause using an expired waiver. An edge with waivers now asks for a poll every 100 ms, and assumes that lag.

## Measurements

`mobile`, 200,000 flows, seeds 1 to 3, every run verified. Socket bytes are the loopback counter of a
network namespace: the difference between a long and a short run, divided by that of their packets.

| Layout | Bytes per packet, off | On |
| --- | --- | --- |
| One function per instance, 0.2 Mpps (a573539) | 3,078; 3,116; 3,031 | 1,374; 1,363; 1,366 |
| One segment, 0.6 Mpps (8f83825) | 3,537; 3,187; 3,054 | 1,181; 1,218; 1,241 |

"Off" still carries the 12 B waiver actions. In the timed part 54.3% of the packets and 66.3% of the IP
bytes stayed at the edge, and no packet was dropped. Those packets' headers are about 3% more, so the
workload's 70% beyond the first MiB holds, and nearly all of it is bypassed. The machine had two to three
runnable threads per core, and no gain in CPU time showed: with one segment, the long runs took
7.4, 7.5 and 8.5 µs per packet with the bypass, and 7.0, 7.0 and 8.7 without. The highest rate was not measured.

A generated `mobile` capture of a million packets gave the same 85 alerts with the bypass off, on
(445,689 packets omitted), and on through 12 failovers (439,860).

The table alone, in ns per 800 B packet, over three alternating runs on that machine. 70% of the packets
are waived, in random order; the time includes the checksum and the copy of the frame.

| Waivers | One lookup at a time | 16 prefetched (8f83825) |
| --- | --- | --- |
| 8,000 | 130, 175, 141 | 89, 138, 86 |
| 650,000, a full table | 563, 599, 474 | 269, 360, 280 |

Removing expired entries takes 0.9 ms for a partition with 125,000, so it now happens when a table has
doubled or is full, and not every second.

## A chain without a payload function

Its edges send only headers, with no table and no checksum test. The first outcome whose frame names no payload stage starts that, and
a reload ends it like any waiver, so the protocol did not change. A flag in each egress header would have saved the first round trip, but
the leader learns of a reload before it knows the new chain.

`operator` through NAT and rate limiter, encrypted, with a 1,500 B MTU, on a busy machine. Busy ns per packet in three alternating runs, all verified:

| | Store nodes | Instances | Generator |
| --- | --- | --- | --- |
| Off | 4,196, 3,656, 2,734 | 1,173, 1,202, 1,052 | 1,742, 1,539, 1,285 |
| On | 2,404, 2,340, 2,311 | 1,256, 1,264, 1,233 | 1,195, 1,191, 1,172 |

## Measured again on an idle machine

At e1b2112, `bench --workload mobile --flows 200000 --rate 800000` ran with and without the bypass at the same time, on 16 CPUs
each. 54% of the packets lost their payload. Busy µs per packet for two seeds, all verified:

| | Store nodes | Instances | Generator | Sum |
| --- | --- | --- | --- | --- |
| Off | 2.36, 2.05 | 2.55, 2.20 | 0.77, 0.67 | 5.68, 4.92 |
| On | 1.97, 1.57 | 2.50, 2.26 | 0.70, 0.74 | 5.17, 4.57 |

A new capture of a million packets gave the same alerts off, on, and on through 11 failovers, with no drop as `payload_omitted`.
Through a gateway at 100,000 packets/s, a reload that removed `stream_depth` dropped 130 packets, and a reload of another key none.

## The rules as implemented at commit deb23283

A reload or a `recover` withdraws all waivers of a partition. Failovers keep them. The leader stamps no header-only packet whose
waiver precedes a reload: the edge sends it again whole, in its original order. An edge's table
has at most 2 million entries, of which a flow takes up to four. Further flows travel whole.

The function refuses the packet, which withdraws the waiver. A gateway or `replay` then sends it again whole. It skips the
functions that have seen it, so each counts it once, also if a reload has removed or replaced the refusing one. The later packets of
its flow wait for it. With the IDS, the causes are:

- The subscriber is released.
- The flow has expired while its packets waited for a fault to end.
- A new connection reuses the ports, and its handshake passes another gateway.
- Within the lifetime, the NAT gives the public port to another flow with the same remote end.

The function also refuses the whole packets and fragments that are in flight behind a refused one, so it sees that direction of the flow in
order. They take two round trips, until the flow pauses for one or is waived again. A SYN or an RST is not refused, and
can reach the function first.

## What travels whole

The IDS's waivers last half of its shortest flow timeout, 5 s by default, and the next whole packet renews them. `run` never bypasses a capture
from a pipe, because it could not start again after a refusal.

| Packet | Effect on waivers |
| --- | --- |
| A SYN, a fragment of TCP, a QUIC handshake packet | Voids those between its two addresses, on both sides of a NAT |
| A FIN, RST or URG segment, one without ACK, or one before the waived segment | None |
| A bad checksum, any other fragment, any protocol but TCP and UDP | None |
| A payload below 32 bytes, or a UDP payload whose first bit is set | None |
