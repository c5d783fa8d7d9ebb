# Bytes that the receiver does not read

The [normalizer](ids-normalizer.md) has since replaced the unconfirmed segments, the timestamp table and the
alternative reassemblies. The two readings of urgent bytes remain in passive mode.

## Problem

On overlap the first bytes win. So any segment that we accept and the receiver discards hides the
real one: a stale timestamp did. An urgent byte splits a signature. Conversely, we kept segments
with offloaded checksums out of the stream although the receiver had read them, and flowbits failed.
Incomplete datagrams filled the quota that TCP reassembly needs.

## Segments

- Dropping every stale segment, as Suricata does inline, stalls a connection whose timestamps a
  middlebox rewrites.
- Accepting it and rewinding later needs a copy of all matcher and parser state.
- Trusting a checksum that equals the pseudo-header sum fixes captures, but anyone can forge one.
- Chosen (b246bdf): the receiver decides. The segment is inspected by itself and kept aside. It joins
  the stream if it is acknowledged before a valid segment takes its position. One mechanism covers
  bad checksums, stale timestamps and data without the ACK flag.

Linux accepts a timestamp that is one tick old, and some systems accept zero. A sender could split
a signature over such segments and overwrite them before the ACK, so those two cases are dropped.
That also dropped ordinary segments that a retransmission had overtaken: 18 in 7,500, with 3% loss and
10% reordering. Since dc38bcc they join the stream if the flow has had a gap, and a copy is kept until
the ACK, so that the overwrite is what is dropped. Without a gap the old segment is still dropped,
because only then does the signature behind it raise its alert.

The flow row had 56 unused bits, and two timestamps need 64. A truncated timestamp lets the sender
choose one that looks current. They are in a second table, 32 B for each flow that uses them, which
is not read beyond `stream_depth`.

Not solved: a segment whose TTL ends before the receiver. Treating low TTLs as unconfirmed would
open the overwrite above to every sender. The conflict raises an anomaly.

## Urgent bytes

A default socket removes the byte and `SO_OOBINLINE` keeps it, so both readings are matched: the
first in the stream, the second at first only within the segment. That missed 37 of 44 signatures that
8ec9552 found, so since dc38bcc the matcher's state forks at the first urgent byte. Leaving a hole in the positions would break
anchors and protocol detection, so the stream's origin moves by one. Held bytes must then move too.
That is bounded at 16 KiB, or a 41-byte packet could rewrite 256 KiB of rows.

## Fragments

Eviction alone would not protect streams from other subscribers' fragments, and a separate quota
alone would still leave a subscriber's later datagrams uninspected. Both are used, and a host's
share shrinks as the pool fills.

A receiver's timeout is unknown, so a fragment that finds only old ones is reassembled twice. A
datagram from the older set is ignored if its checksum fails, since a reused identification would
else alert twice. The first version counted the second reassembly as a datagram, and a black-box
test with slow fragments saw 300 instead of 160. A sender that times its fragments to within 2 s of
the receiver's timeout can still win.

## The end of a capture

A match that awaits the end of a message was lost, because no timer runs after the last packet.
Advancing the clock further would expire NAT mappings and scan attempts, and change their results.
Taking an acknowledged PSH as the end would make results depend on cuts. `run` now sends a record
that calls `process_capture_end` (014fd29).

## Cost

In one profile of the `mobile` workload on a busy machine (422 ns per packet in the detector),
`find_headers` and `accept_segment` took about 2% of the detector's time, and counting QUIC's depth
about 2.5%. The timestamp table was not measured by itself.
