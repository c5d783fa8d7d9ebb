# One hypothesis for each stream

## Problem

The detector forwarded ambiguous packets, and tracked everything that the receiver might have
accepted: displaced connections, proposed SYNs, data before a SYN-ACK, unconfirmed bytes, timestamps,
and up to 16 combinations of fragments. Over 30 entries of `bugs/` each added a hypothesis, and each
hypothesis made new cases. Six kinds of miss or false drop remained. One of them has no passive
solution: a decoy that is lost behind the detector and one that is delivered look identical, and
need opposite results.

## Design

The detector is inline, so it keeps one hypothesis and makes it true. The handshake rules fix where
a stream starts. Copies of unacknowledged bytes give each position one value. A new identification
for each reassembly lets a receiver join only what the detector has joined.
[The manual](../docs/functions/ids.md#normalization) has the rules and the assumptions.

A Python model came first, with `recv()` on a Linux socket as the oracle. Three drafts with more
lenient handshake rules failed against it. The product differs from the last model in four ways:

- **Acknowledged bytes pass without their payload.** The model forwarded them, since their receiver
  has them. But a server with SYN cookies repeats its sequence number, so after a RST it accepts other
  bytes as a new connection. The model's safety runs had cookies off. Dropping such a segment
  would stall a connection whose ACK was lost, so it leaves empty and still draws an ACK.
- **An acknowledgement is checked against the contiguous bytes,** and not against the end of the
  forwarded ones, so the flow row keeps its 88 B. That is exact only while the detector has every byte.
  A limit, a recovery and a change of `stream_depth` therefore end a flow's normalization, with an
  anomaly. We first expected a dropped ACK to heal through retransmission. It does not: the sender
  repeats only the first hole, and never the bytes that were selectively acknowledged.
- **Sequence numbers cannot wrap.** 256 segments beyond `stream_depth` could move the stream by 4 GiB,
  onto bytes that the receiver still lacked.
- **IPv4 identifications have two halves.** A counter that is shared with the NAT would not help without
  a NAT: the sender of a large packet without DF chooses its identification, and a later router
  fragments it. So reassemblies take the upper half, and such packets the lower one.

An ordinary handshake is derived from the flow row. Only port reuse and further SYN-ACKs need a second row.

## Copies or hashes

Commit a2282b79 keeps 16 B per unacknowledged segment instead of its bytes. These are three
alternating runs of `bench --workload mobile --flows 1000000 --rate 2000000 --duration 4s` on an
otherwise idle machine with 32 vCPUs, against 995e6b85.

| | Passive | Copies | Hashes |
| --- | --- | --- | --- |
| Chain, ns per packet without polling | 3,500, 3,233, 3,581 | 4,445, 3,729, 4,106 | 3,792, 3,716, 4,363 |
| Store, the same | 2,512, 2,214, 2,443 | 3,093, 2,451, 2,490 | 2,275, 2,238, 2,885 |
| p99, ms | 1.4, 1.3, 1.4 | 61, 1.5, 1.5 | 1.4, 1.4, 3.7 |
| Memory per flow and replica, B | 822 | 1,693 | 1,119 |
| Connections that complete while the path MTU changes | 80 of 80 | 5,000 of 5,000 | **64 of 80** |

By the medians, copies cost the chain 17% and hashes 8%, but their ranges overlap. A hash cannot
check a retransmission that is cut differently. Forwarding it would open the decoy again. Holding it
until the rest arrives cannot work either, because after a timeout the sender repeats only the first
piece. The published remedy rewrites ACKs (Vutukuru et al., 2008). We keep the copies.

Most of that memory was the generator's fault: it never acknowledged a flow's last train. With that
corrected, 100,000 flows on a busy machine took 930 B each instead of 1,959 B. The table predates the
correction. Prefetching a segment's pages together lowered `write_pages` from 4.3% of an in-process
profile to 1.1%, of which about 1% moved to the prefetch. Quota accounts (3%) and the release of
pages (2.5%) are the largest remaining parts.

## Safety

`CHAINKEEPER_TRIAL_COUNT=13000 ids_test --gtest_filter='*LinuxStream*'` runs 104,000 seeds on Linux 7.3.
In 65,809 the socket read data within the invariant. In 2,553 it read other data after an anomaly,
and in none without one. The scenarios with SYN cookies avoid a defect of older kernels; without that
restriction, 26,000 further trials had no violation either.
With 50,000 seeds for each IP version, `*LinuxDatagram*` received 59,307 datagrams, all of them accepted.

The first version of the test failed once, and was wrong: it replayed a SYN-ACK after it had
advanced the detector's time by 140 s. That case is now a stated assumption.

Each rule was then disabled by a temporary edit. These are the failing trials out of 4,000, or of 32,000\*,
or of 1,000 for the last three rules on the left.

| Disabled | Trials | Disabled | Trials |
| --- | --- | --- | --- |
| Comparison with the copies | 2,326 | Removal of acknowledged payload | 69 |
| Removal of SYN data | 1,089 | Drop of fragments that need an edit | 41 |
| No payload before the ACK | 686 | Limit anomaly | 10 |
| Clearing URG | 227 | The ACK fits no replaced connection | 6 |
| Midstream anomaly | 61 | Acknowledgement check | 2 |
| Renumbering | 481 | The ACK selects a remembered SYN-ACK | 1 |
| Halves of the IPv4 range | 73 | The ACK has the first sequence number\* | 14 |
| Drop of contradicting fragments | 27 | A SYN-ACK answers a SYN\* | 0; 24 with the selection off too |

Three more rules caused no failure in 32,000 trials: the drops for a bad checksum, for a missing ACK flag and for a sequence
number outside the window. Linux discards those segments itself, so they are merely lost. The rules
keep a corrupted or stray segment from taking a position, which would stall its connection. A unit test fails without each.

A second run of these edits, after the speed work, gave the same picture. In the order of the table, the failing trials were 2,440, 1,099, 661, 236, 62, 481, 73 and 27 on the left,
and 84, 41, 12, 8, 1, 12, 14 and 0 on the right. Four rules thus still had no differential test, since they protect liveness and not safety.
`InvalidSegmentsNeitherChangeNorStallAStream` now sends a text to a Linux socket once, among segments that each violate one rule, and requires the whole text. All eight of its scenarios fail without any one of those four,
or without the acknowledgement check. So each of the 19 rules has a failing comparison with Linux; the ACK's first sequence number needs the long run.

### The rules that came after 0.2.0

The test now has 14 scenarios, with `pass` rules, split handshakes and a decoy SYN before the client's. With `CHAINKEEPER_TRIAL_COUNT=7500` they have 105,000 seeds: 64,644 read data within the invariant, 1,283 other data after an anomaly,
and none without one. The datagram test, in which a router fragments behind the detector, had no unaccepted datagram among 106,300 in 102,000 trials. The last scenario to be added [found a hole](bugs/ids-handshake-erases-later-syn.md).

These are the failing trials with one rule disabled, of 3,000 seeds per scenario that concerns it. The last five have 2,000, and the last four are from the model of an [older listener](bugs/ids-shifted-syn-cookie.md), for a rule that has since been undone.

| Disabled | Trials | Disabled | Trials |
| --- | --- | --- | --- |
| A passed flow keeps its copies | 209 | Ambiguous roles | 1,162 |
| Its first byte cannot be sent again | 34 | The client's next SYN stays | 8 |
| Its segments fit its streams | 4 | Numbering of whole packets | 1,200 |
| Held segments wait for a `pass` | 37 | No shifted cookie before an answer | 169 |
| A removed prefix passes nothing | 11 | Nor after a RST | 168 |
| Nor does a retransmission | 4 | Nor after both FINs | 212 |
| A SYN-ACK with its sender's own SYN splits a handshake | 1,388 | An early FIN counts | 22 |

One rule fails no trial: that a SYN after a RST starts no connection. The rules on split handshakes now cover it, except for `stream_size`, which a unit test checks. The rules for
Multipath TCP, signed TCP, QUIC, protocol detection and limits are outside this test. Each was disabled too, and fails a test of its own.

On `mobile`, the fixes of those, of SYN cookies and of `200` responses cost the detector 1.6% more instructions: 2.518 and 2.558 billion, by callgrind, for
`bench --workload mobile --in-process --flows 20000 --threads 1 --rate 100000 --duration 10ms`. The earlier ones cost [0.8%](ids-packet-budget.md).

## Liveness

`normalizer_test.py` runs Linux clients through a VXLAN gateway. Each link loses 2%, reorders 4% and
duplicates 1%. The clients use Fast Open and reuse their port at once, and the path MTU changes twice a
second. These runs have `CHAINKEEPER_CONNECTION_COUNT=125`, on a busy machine.

| Of 5,000 connections | Normalized | Passive |
| --- | --- | --- |
| Complete | 5,000 | 5,000 |
| Median and 99th percentile | 47 ms, 2.1 s | 79 ms, 1.4 s |
| Complete with forced SYN cookies; the others are reset | 4,600 | 4,350 |

The tail is longer, probably because data waits for its retransmission when the handshake's ACK is lost.

With the later rules, 2,400 of 2,400 completed in both modes, and with forced SYN cookies 2,207 against 2,068. Debian's lwIP 2.1.3 completes an upload across a zero window.
24 echoes of 900 kB, with 1% loss and 2% reordering on each link, had 123 skipped gaps before [segments were dropped at limits](bugs/ids-loss-ends-normalization.md). They now have none and 2,412 drops, and take the same 3 s.
`IdsLinuxStreamTest` also checks that a counter grows with each edited packet.

**One connection of 160 once hung for 120 s, and the test's path was at fault.** The gateway had dropped nothing. It had forwarded a segment of 1,500 B
at each retransmission timeout, the path had refused it, and no smaller one had followed. With one lost and one selectively acknowledged segment, Linux 7.3 lowers its MSS at the ICMP error,
but retransmits only at its next timeout. By then the path had flushed the route's MTU, as it does twice a second. Other connections to the same address hide
this, since they restore that MTU, so it needs the last connection of a run. With one address per client:

| Path | Stalled without any gateway | Stalled through the normalizer |
| --- | --- | --- |
| Refuses every oversized segment | 23 of 45,899 | 6 of 45,519 |
| **Refuses equal segments once** | 0 of 47,331 | 0 of 45,950 |

Both paths refuse about four segments per connection. Both stall all 250 clients if differently cut retransmissions are dropped, as with hashes.

## Passive mode

A capture keeps one connection per pair of ports, and promises nothing against a hostile sender. One
public case failed at first: only its data segments have offloaded checksums. Those hold the sum of
the pseudo-header, which now counts as valid in passive mode. We had rejected that test because anyone can forge it,
which no longer matters: live traffic drops such a segment.

Restarting a closed flow at a SYN made late retransmissions alert twice, so a closed connection also
lasts until the SYN-ACK. Starting a new datagram at a first fragment that is 2 s late lost slow, reordered
datagrams, so only a contradiction does that.

## Inherent limits

- **Midstream.** After a row has expired, a connection that was idle for long and one that a forged RST
  has hidden send the same packets. `midstream` chooses between them.
- **A late SYN with its SYN-ACK** is the same input as a new connection. The detector takes it for one, and the real
  connection then stalls, which is the safe side. `IdsPortReuseTest` asserts that.
- **IPv4 identifications** are finite. `limit_action` chooses between reuse and a drop.

**Independent model-run review:** checked; all three hold. By default the first and third forward the packet, and raise `anomaly`.

## Handshakes and identifications in detail

A SYN-ACK must answer the latest SYN, and then replaces the connection on its ports. Payload passes once the client has acknowledged one of the last four.
An IPv4 packet above 576 bytes without DF gets an identification below 32,768, and a reassembly a higher one, which its completion or timeout retires. An ICMP error quotes it as its sender sent it.

In passive mode a pair of ports has one connection, the first bytes win, and timestamps are ignored. Raw signatures match a stream with and without its urgent bytes. SYN data joins only a new or closed flow's stream.
A segment that fits no stream is inspected alone. Unless a `drop` rule could depend on a contradiction, only held or retained bytes and the latest segment are compared.
