# `bench-routers` reports reordering that did not happen

**Found by** a run through gateways on 60 machines, and traced by an independent model-run test with a relay that numbers each packet.

**Symptom.** In an overload it reported 5 to 18 reordered packets, and a longest delay of seconds, and failed. The relay saw none.

**Cause.** A packet's tag had 16 bits, and the ring four slots for each. A bulk QUIC flow has 1,024 payloads, so two packets 65,536 apart could be equal.
If the first was shed, its slot took the arrival of the second.

**Fix.** The DSCP holds six more bits, so a tag names one slot. Among overdue packets, which can be equal only 4 million apart, the newest matches.

**Test.** `ForwardingCheckerTest.TellsADroppedPacketFromALaterOneWithEqualContent`.

**Cost.** The path between the routers must keep the DSCP.
