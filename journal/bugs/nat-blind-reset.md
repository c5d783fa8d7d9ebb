# A blind RST ends an idle connection

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** After an inbound RST that was 2^30 off, the mapping expired in 240 s.

**Cause.** Any RST closed the flow, and only later traffic cancelled that.

**Fix.** An inbound RST counts only from the subscriber's acknowledgement to the end of the data, and at most 1 MiB ahead, since data can be forged too. An inbound SYN no longer erases those numbers of an established flow. Both are still forwarded.

**Test.** `NatReclaimTest.IgnoresAResetOutsideTheUnacknowledgedBytes` and `ForgedDataMakesNoBlindResetAcceptable`. The fixture's RSTs now have the next sequence number.

**Cost.** A real RST after lost data closes the flow only after the subscriber's challenge ACK.
