# A decoy that matches a `pass` rule defeats every `drop` rule

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A ClientHello for an allowed name, with a TTL of 2, let one for a forbidden name take its positions.

**Cause.** A passed flow freed its copies at once, and had no check of its segments.

**Fix.** It keeps and compares the copies until their acknowledgement, and waives nothing before that. Three related ways are closed too:

- Its first byte cannot be sent again, since a server with SYN cookies would start another connection with it.
- Its segments must fit its streams. The extended differential test found another connection on the same ports, whose SYN-ACK had been dropped.
- A match in a removed prefix, or in a retransmission that is matched alone, passes nothing.

A flow that version 0.2.0 has passed has no copies. If its first segment is still lost at `upgrade --finalize`, it stalls.

**Test.** `IdsPassRuleTest`, and the scenarios `PassRules` of `IdsLinuxStreamTest`, which failed in 43 of 1,500 trials.

**Cost.** A passed flow is waived one round trip later.
