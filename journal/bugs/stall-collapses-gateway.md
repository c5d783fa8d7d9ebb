# After a stall of 2 s, a gateway at 35% load never recovers

**Found by** an independent model-run test of the limits.

**Symptom.** At a constant 600,000 packets/s it forwarded 11 to 42% until the load stopped.

**Cause.** At half of the memory the backlog moved to the fair queue, which cost several times as much as forwarding. The backlog then grew, which counted as an overload.

**Fix.** A stall's backlog stays unclassified at any size, unless the load has risen. The fair queue has no heap, no tree and no allocation per packet.

**Test.** `BottleneckTest.BacklogOfAStallDrainsAtTheSpareCapacity`, `PacketSchedulerTest.StallThatFillsTheMemoryIsNotClassified`.

**Cost.** A stall that fills the memory at the usual load drops the latest packets of all subscribers alike.
