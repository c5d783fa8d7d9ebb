# What the intrusion detector keeps for a stream

## Problem

A signature must be found once however a TCP stream is cut, for 4 million flows. The state must be
equal byte for byte on every replica, and each changed word is sent to four other processes. The
budget was 200 B of rows per flow and well under 1 µs per packet.

## Options

Measured on 1,340 B of random payload, with 2,000 patterns (one direction of the generated set),
Vectorscan 5.4.9. Times are the range of the minimum of 41 repeats over three runs, on a loaded
machine. Stream mode includes the expand and compress that determinism needs.

| Option | Scan time | State for each direction | Compile time |
| --- | --- | --- | --- |
| Stream mode, first literals only | 613 to 932 ns | 33 B compressed | 0.05 s |
| Stream mode, whole rules as expressions | 677 to 908 ns | 68 B compressed on average, 1,698 B in full | 1.65 s |
| Block mode, 8-byte triggers and a 7-byte tail | 512 to 553 ns | 8 B | 0.08 s |

Stream state with literals only would still need a second mechanism for `within`, `byte_test` and
look-around. With whole rules it has a variable size, is void after each reload, and its bytes are
equal between replicas only by a behaviour that the library does not promise.

A tail as long as the longest literal (31 B) was not built: it changes four words per segment
instead of one, and still does not cover rules with several contents.

## Choice

The trigger of a rule is the first 8 bytes of its *first* content, not its best content. Then no
match can begin more than 7 bytes before the segment in which it is noticed. The search returns
match, mismatch or undecided, and only the last retains bytes. A rule is cut into stages at each
unbounded `distance`, and between stages the state is one 16-byte cursor, named by a hash of the
rule's text. So there is no bound on such distances, and a reload keeps the cursors.

Result: a row of 112 B, 116 B per flow with the quota rows, and 6.2 B of delta per packet when flows
send trains of 1 to 8 packets. The cost is that a weak first content, such as `|30 82|`, is a
trigger.

Out-of-order segments are inspected on arrival, with the held bytes next to them, and their matches
are remembered. Waiting for the gap instead would delay a drop, and would lose the alert whenever an
earlier function dropped a segment that nobody retransmits.

## What went wrong

- The first version used 390 B per flow with the public rules, and filled the buffer quota. Two
  rules combine `byte_jump` `from_beginning` with an unbounded search, so they were undecided in every
  flow and retained its first 8 KiB. Limiting such rules to the first 64 stream bytes, or one segment,
  gave 117 B.
- Suppressing each match that overlaps a remembered one lost an alert (12 instead of 13 at seed 9 of
  the property test): with more context, two occurrences can overlap one earlier report. Each report
  now cancels exactly one match.
- Matches beyond the 1,024 remembered ones were deferred until the gap closed. The property test
  with lost segments showed at seed 107 that they were then never reported. That limit now skips the
  gap.
- A limit on steps for each search did not bound what one subscriber costs: a one-byte segment can
  repeat a search of 8 KiB that stays just below it. Steps beyond a small allowance now come from a
  token bucket for each subscriber.

## Conditions on absent bytes

At first, negated keywords, `endswith` and `$` were decided on the bytes that had arrived, so `a.exe`
followed by `.txt` matched `content:".exe"; endswith`, and the same bytes in one segment did not.
About 70 of the public stream rules have such a condition.

| Option | Why not |
| --- | --- |
| Skip these rules | Loses those rules, although most of them can be decided exactly |
| Decide at a PSH flag | The sender chooses that flag with the cut |
| Decide only at the end of the stream | `t3 ...|0a 0a|` with `endswith` describes a first message, and would never match in a conversation that continues |
| **Decide at the end of the message** | Chosen: a FIN, a RST, the flow's timeout, or a reply that acknowledges everything |

A window is now *open* or closed. In an open one, a condition that later bytes can refute gives the
outcome "undecided", which already retained bytes for positive matches, and sets one bit in the
stream. The end of the message searches the retained bytes again as a closed window, so no new kind
of state was needed. An unbounded negation is cut off at `match_span` from its match, whatever the
window holds, or the result would depend on the segment size again. PCRE2's hard partial matching is
used only for patterns with an end assertion, because it would delay `/id=\d+/` too.

The cost is that a `drop` rule of this kind stops the reply and not the request. In a full-duplex
stream, data that the peer happens to send at a cut also ends the message.

## Bad checksums

A segment with a bad checksum could hide the real one unless `verify_checksums` was set. Verifying by
default would skip one direction of each capture that was taken on a host with checksum offload.
Accepting only checksums that look unfinished is no defence, since a sender can write that value.
What it cannot do is open a connection without one valid segment. So bad segments join the stream
only until their sender's first valid one, which undoes their effects. The sum costs about 1.5% of
the chain's samples.

## State that disagreed with the verdict or the receiver

A review reproduced eight defects with small captures, and fixing them showed a ninth. No fix grows a flow row, and none was timed:
each is in a branch that an in-order segment without a match does not take.

| Defect | Choice | Rejected |
| --- | --- | --- |
| A held match was remembered although its flowbit test failed, and cancelled the in-order match. A held `unset` also took effect too early | Behind a gap, rules with flowbits wait for delivery. One stream bit makes the end of the message or of the flow deliver them. A match that fails its test is not remembered | Only forgetting failed matches leaves the early `unset`. Only deferring loses the alert if the gap is never filled, and misses anchored rules. Deferring at the start of a stream that was joined midway delays its drops by 4 KiB |
| A delayed ACK of the previous connection moved the origin of the new one for good | Such an ACK still moves it, but the SYN-ACK, or an ACK within its sender's stream, corrects it | Ignoring ACKs until their sender's SYN is seen: after a RST and a SYN that the server discards, its bare ACKs would never resynchronize the stream |
| The later fragments of a blocked flow were forwarded, and held for 60 s | The datagram's row records the block. Its fragments are dropped but reassembled, so the last one frees everything | A void row holds 80 B for 60 s, so 870 datagrams per second still fill the 4 MiB quota |
| The NAT assigns a new IP identification after 2 s, and the detector joined the new fragments with stale ones | Later functions see the identification that the NAT assigned, so the detector joins what the receiver joins | Voiding a datagram that is 2 s old (a35f174) drops innocent traffic: if a sender's identifications wrap within 60 s, one lost fragment also loses each reuse. Voiding each conflicting overlap breaks "the first bytes win", and misses a stale last fragment, which completes the datagram without a conflict. Inspecting anew misses a signature if the NAT kept the identification |
| With `limit_action = "drop"`, the retransmission of a dropped segment passed | The flow is blocked, unless the segment was refused before it changed the stream | Rolling the stream back needs a copy of its state for each segment, and repeats alerts |
| A keepalive's garbage byte raised an anomaly | One byte at the last position is exempt. If it is held, it must have been acknowledged | Exempting only `next - 1` misses flows that were joined midway, whose first 4 KiB are held |
| A flow blocked by a `detection_filter` consumed other rules' thresholds without alerts | Those alerts are emitted | Emitting all results would repeat the blocking rule's alert for each packet |
| An alert at expiry had no public address | A blob in the unused inbound slot of the flowbits, from the first undecided match to the end of that message or of the flow | A field adds a word to every TCP row |
| One endpoint's SYN and then its own SYN-ACK restarted the inspection of an open flow | Each stream records its own proposal, and only the other endpoint can accept it | |

## The rules as implemented at commit deb23283

Above seven eighths of a buffer limit, or at a subscriber's limit of unacknowledged data, TCP flows that have been idle for a second lose their buffers.
A packet evicts the longest idle of its subscriber's flows, or, for the limit of a partition or a remote host, of the next few hundred in the table.
That counts as a `buffer_limit_hits`, and `limit_action` applies to such a flow's next data.

## Reassembly and checksums in detail

- A segment **out of order** is forwarded, held, and inspected with its held neighbours. Stream rules with `flowbits`, and alert
  or rate rules that end in a `pcre` of variable length, wait for the gap to end, except for `pass` rules, matches within one packet,
  and the first 4 KiB of a stream joined midway.
- A **gap** is skipped at a limit, at expiry, or once it is acknowledged and 4 KiB, a parsed message or the close follows.
  No match crosses it. Late bytes for the last six gaps are inspected alone.
- The **client** is the sender of the first SYN. Without one it is the first sender, unless only its port is below 1024. So is the sender of a DNS query.
- A **RST** needs exactly the next sequence number, and only shortens the timeout. Only packet rules see its data.
- **Fragments** are forwarded at once, and the verdict applies to the completing one. A blocked flow loses the first fragment and
  all after it. In IPv6, any overlap but a duplicate drops that fragment and later ones. After 2 s, a contradicting fragment starts a new datagram.

| `verify_checksums` | A TCP segment with a bad checksum, in passive mode | With `normalize` |
| --- | --- | --- |
| unset | Joins the stream if it has the partial checksum of an offloading sender, or that has sent no valid one. Otherwise it is inspected alone | Dropped |
| `true` | Is not inspected | Dropped |
| `false` | Joins the stream | Joins the stream |
