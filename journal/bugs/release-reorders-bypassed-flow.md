# After a release, the IDS saw a bypassed flow out of order

**Found by:** a search for the mistake of [a reload](reload-reorders-bypassed-flow.md).

**Symptom:** After `subscriber release`, a signature across two segments of a bypassed flow passed a `drop` rule.

**Cause:** The IDS refused the header-only segments, and started the stream at a later one that had travelled whole.

**Fix:** The edge flags a whole packet while an earlier one of its flow can still be refused, or is queued behind it. A function
that would not accept the flagged packet's headers refuses it too, so all return in order. A second pass also reports the wait
of the first, which a limiter or NAT behind the refusing function needs.

**Rejected:** Holding whole packets at the edge would delay every FIN and renewal, and change the order of a replay. A table of
refused flows in the function would leak rows when a gateway crashes.

**Test:** `PayloadBypass.FramesInFlightDuringAReleaseKeepTheirOrder`, and
`test_signature_across_refused_segments_is_dropped_after_a_release` on real processes.

**Cost:** A record flag, and so protocol 4. One more hash lookup per omitted packet in a gateway or `replay`; speed not measured.
After a refusal, a flow's packets travel twice until it pauses for a round trip or is waived again.

**Later:** [Fragments, and the frames that a reload sends again](fragment-overtakes-refused-packet.md), still overtook.
