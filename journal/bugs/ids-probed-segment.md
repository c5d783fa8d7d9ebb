# The normalizer stalls lwIP after a zero window

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** An upload stopped for good, with no drop, counter or anomaly.

**Cause.** A segment whose first byte was acknowledged lost all of its bytes, and lwIP never trims a segment.

**Fix.** `Context::remove_tcp_prefix` removes only the acknowledged bytes, and `edit_counters` counts each edit. A fragmented segment is replaced by one with up to 536 bytes of its rest.
An emitted segment for every case would have needed no new edit, but it bypasses later functions and loses the TCP options. Keeping the old bytes for a comparison costs memory in each idle flow.

**Test.** `IdsLinuxStreamTest.ASenderThatNeverTrimsASegmentDoesNotStall`, `IdsNormalizerTest.ASegmentLosesOnlyItsAcknowledgedBytes` and `TcpEditTest`.

**Cost.** The action has a new field, so the detector uses it from state version 2 on.
