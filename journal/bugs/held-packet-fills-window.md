# One packet that waits for a flush stops its partition

**Found by** an independent model-run test of the clients' record.

**Symptom.** With stalled disks and one held packet of 43 bytes, exactly one `window` of the other subscribers' packets passed, and then none. At 1 Gbit/s that takes 0.54 s.

**Cause.** A gateway acknowledges nothing after a held packet, so that the leader's reports of delays cover it. The leader freed the window only up to the acknowledgement.

**Fix.** Once an edge's outcomes take an eighth of the window, the leader logs how far the stream has delivered them (`AcknowledgeEntry::received`, protocol 8). The session replaces those frames by at most two without actions, which keep their first stamps for the reports.
The gateway's limit on retained bytes bounds what it holds.

**Test.** `UnflushedPacketTest.PacketsThatPassAHeldOneDoNotFillTheWindow`, with a leader change. The finder's script passes 70,000 of 70,000 packets.

**Cost.** During such a stall, a reported delay can start one flush earlier than the oldest held packet.
