# Frames that span datagrams

Commit d6fb337.

## Problem

A frame was one datagram of whole records. At a 1,500 B MTU that had four costs:

- A packet above 1,384 B became IP fragments. Each lost fragment left its sibling in the receiver's 4 MB
  of reassembly memory for 30 s. With 10% loss for 4 s at 4,000 packets/s each way, 8ec9552 delivered
  nothing more for the rest of the run, in three of three runs.
- Datagrams were half empty: two packets of 800 B do not fit in one.
- Each had a 59 B header and a keyed BLAKE2b over 240 B.
- Go-back-N resent a whole window for each loss, and halved the window.

## Options

| Option | Verdict |
| --- | --- |
| Our own fragmentation inside `DatagramPort`, with one tag per frame | Not built. It is the cheapest, but a frame of 45 datagrams survives 5% loss one time in ten, and the simulator would not see it |
| TCP to the leaders | Not built. A new leader needs a handshake, one loss stops all of a leader's partitions, and it costs 0.74 core-s/GB against 0.34 |
| A byte stream of records, stamped as they complete | Designed, then dropped. `stamped` could fall inside a frame, and a leader that forgot an edge would lose acknowledged parts of a record, which needed session IDs |
| A byte stream of frames, acknowledged only whole | Chosen. A receiver may forget anything unacknowledged, so refusal at a full window, an expired edge and a lost datagram are all just gaps. Stamping sees whole frames, as before |

Both directions use the same class. A continuation has a 24 B header, and its SipHash tag covers only that.
A frame that fits one datagram is not copied, so the 64 kB path has no new copy.

**Loss** is declared only for segments that were sent before a datagram that has arrived. There is no
retransmission timer, so a paused leader still causes no resend. The window loses four bytes per lost
byte: a socket overflow closes it, while 5% random loss leaves about 320 KiB. In the unit test, 5% loss
costs under 11% more bytes than the frames have, headers included.

**Black holes.** RFC 8899 needs an acknowledgement for each probe. Instead each report names the largest
datagram that arrived, and the sender adopts that number. It needs no state per probe, and one round can try
a dozen sizes. The port used to pad every datagram of a batch to the largest, for segmentation offload.
That would have put the small reports into the black hole too, so each datagram now states how far it may be padded.

## Results

`bench --flows 100000 --rate 500000 --duration 4s`, 3 partitions, loopback, alternating runs, all verified.
The machine had a load of 40 to 150, so only large differences count. CPU seconds for 2 million packets:

| Datagram | Edge before | Edge after | Store nodes before | Store nodes after |
| --- | --- | --- | --- | --- |
| 65,507 B | 2.17, 2.68, 2.28 | 2.36, 2.42, 2.04 | 9.0, 9.2, 6.6 | 8.3, 9.3, 5.2 |
| 1,472 B | 4.11, 3.95, 4.16 | 2.65, 2.76, 2.44 | 8.3, 9.2, 8.1 | 8.6, 9.3, 5.8 |

Small datagrams cost the edge 0.85 µs more per packet before, and 0.17 µs now. In a profile of all processes the
per-datagram work is about 3% of the samples: a third is SipHash, a third the two extra copies. The parts of
the change were not measured separately. Loopback passes a segmented buffer whole, like a device with
both offloads; a device without them pays the kernel's cost per datagram.

| Longest delay, at 1,500 B | 8ec9552 | Now |
| --- | --- | --- |
| 10% loss between gateway and store nodes for 4 s | Stops | 0.10, 0.11, 0.12 s |
| Packets above 1,000 B dropped on those links | Stops | 0.01 to 0.05 s |
| Fragments dropped | Stops | No effect |

## A mistake

Four simulator scenarios failed after the rewrite. I guessed that extra datagrams had shifted the random
numbers. Running them on 18 seeds showed 72 of 72 failures against 1 of 72 before: my edit had deleted the line
that passes heartbeats to the peer monitor. The 300 random seeds passed without it.

## The rules as implemented at commit deb23283

An edge sends a partition's leader *records* (`runtime/record.h`): packets of at most 65,360 bytes, ticks and
commands. Packets do not travel back. The edge builds each outcome from its own copy of the record and
the leader's *actions* (`runtime/action.h`), such as a drop, a translation or a second pass. An edge's *status*
(`protocol/edge_status.h`) goes to every store node.

| Mechanism | In each direction |
| --- | --- |
| Frames | Up to 64 kB of records or actions are cut into datagrams. A new leader gets all unstamped frames again, and discards those that its log has |
| Loss | The receiver reports gaps, and the sender repeats only those |
| Window | It grows with each round trip, and shrinks with loss |
| Datagram size | At most the route's MTU. If only large datagrams are lost, they shrink to 576 bytes, and probes find the path's limit. Heartbeats to an edge are padded until their answers have 576 bytes, so a link that drops those has failed |
