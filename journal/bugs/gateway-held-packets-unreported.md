# A gateway drops held packets without reporting a loss

**Found by** an independent model-run test of clients' histories under faults.

**Symptom.** A gateway that could not confirm its prefixes evicted 150 answers from its 16 MiB, and their subscriber was blocked.

**Cause.** The eviction was only counted.

**Fix.** A packet that an expired plan drops holds the progress back like a waiting one, and is a loss if the next plan differs. Packets that still wait at a stop are a loss too.

**Test.** `ForwarderTest.PacketsThatAnExpiredPlanHasDroppedAreALossIfThePlanHasChanged`.

**Cost.** None.
