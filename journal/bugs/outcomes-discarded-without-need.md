# Outcomes are discarded although no other edge is refused

**Found by** the simulator, with seeds 320009057 and 320012182 at 9c0a77c.

**Symptom.** Edges that could not receive for 5 s lost the outcomes of stamped packets.

**Cause.** The leader discarded them once they filled half of the window and any other edge was in contact.

**Fix.** It discards them only while it refuses the packets of such an edge.

**Test.** `EdgeSessionTest.EdgeThatOnlySendsKeepsItsOutcomesWhileNoOtherIsRefused`.

**Cost.** The other edges can be refused once before the window is freed.
