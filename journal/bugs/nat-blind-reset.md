# A blind RST ends an idle connection

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** After an inbound RST that was 2^30 off, the mapping expired in 240 s.

**Cause.** Any RST closed the flow, and only later traffic cancelled that.

**Fix.** An inbound RST counts only at the subscriber's acknowledgement, at the sequence number of an acknowledged FIN, or up to 1 MiB ahead while data is unacknowledged. The first fix ended that range at the latest segment. A second model-run test showed that it ignored a real RST after reordered segments, or with its FIN's number. One forged segment could open the whole 1 MiB anyway. An inbound SYN no longer erases those numbers of an established flow. Both are still forwarded.

**Test.** `NatReclaimTest.IgnoresAResetFarFromTheUnacknowledgedBytes`, `AcceptsAResetAfterReorderedSegments`, `AcceptsOnlyTheNextSequenceNumberOrTheFinsOnceAllIsAcknowledged` and `ForgedDataMakesNoBlindResetAcceptable`. The fixture's RSTs now have the next sequence number.

**Cost.** A real RST after lost data closes the flow only after the subscriber's challenge ACK.
