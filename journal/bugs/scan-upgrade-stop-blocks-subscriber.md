# An upgrade blocks a subscriber whose answers the planned stop lost

**Found by** an independent model-run test of the gateway's loss and delay reports.

**Symptom.** 120 attempts were pending when a cluster of 2b51db1 was saved. The first packet came 5 s after the new version's start,
and their subscriber was already blocked.

**Cause.** That state has no `last_packet` row. The detector then assumed a packet at the current time, and did not await the first
packet's loss report.

**Fix.** With a live clock, a missing row means that the partition has had no packet.

**Test.** `ScanWithdrawalTest.StateWithoutAPacketTimeAwaitsTheNextPacket`.
