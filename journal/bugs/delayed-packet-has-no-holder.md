# A packet that waited in the cluster left outside its lease

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** After 8 s without instances, the look-up proved that nobody had the port at the time when the packet
  left.
- **Cause:** Leases have stamp times, and nothing recorded how much later a packet left.
- **Fix:** The leader follows the oldest stamp that no edge has acknowledged, and logs `packets_delayed` while that
  is over 50 ms old. A look-up in such a time gives status 3 if an earlier holder's packet may have been waiting.
- **On the way:** The first version gave a report to the next batch that committed. The property test's seed 297
  deleted that batch's file and got a wrong holder, so a report now goes to the next batch that is stamped.
- **Test:** `EventLogTest.ReportsPacketsThatWaitForAnInstanceOrAnEdge`,
  `PortLookupTest.DelayedPacketMayBeAnEarlierHolders` and `PortLookupPropertyTest`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** Protocol 3, and about ten records per second and partition during a delay. Status 3 for blocks that
  change hands then, which lasts until `edge_timeout` after a gateway's crash. The leader's extra pass over its
  edges was not measured.
