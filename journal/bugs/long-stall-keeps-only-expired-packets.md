# After a long stall, a gateway's queue has only expired packets

**Found by** an independent model-run test of the system's limits.

**Symptom.** In a stall of over 30 s, new packets were dropped as `queue_full`, and the leader then discarded the queued ones as expired.

**Cause.** A full queue refused each new packet, so it kept those of the stall's start.

**Fix.** In a full queue, a new packet replaces packets of the same size that have waited for over 10 s. In a fair queue it replaces only the first one of its own flow, so a flood evicts no bystander's.
Dropping all packets above some age was rejected: the leader accepts ages of up to 60 s after a stall, so that would lose more than the memory requires.

**Test.** `PacketSchedulerTest.OldPacketsOfAStallMakeRoomForNewOnes` and `OldPacketsOfAStallInAnOverloadMakeRoomOnlyForTheirOwnFlow`.

**Cost.** Such a stall's losses are no longer only at its end.
