# A packet that waited in a gateway got the address's next holder

- **Found by:** an independent model-run test of the clients.
- **Symptom:** An address changed hands between `save` and `resume`, or while its gateway was cut off. The look-up
  named the next holder for the previous one's packet, or nobody.
- **Cause:** Edges have no order among each other, so session reports and waiting packets overtake each other.
- **Fix:** In part. The leader logs a wait of over 50 ms before the stamp as `packets_delayed` with `before_stamp`.
  A look-up in that time gives status 3 if the subscriber's session stopped in it. The packet is still translated
  under the other holder's lease, and a shorter wait is not noticed.
- **On the way:** An edge reports only its oldest wait, so a failover leaves the leases of
  all its handovers unknown while it lasts. A first limit of 500 ms avoided that, and gave wrong names. A complete fix needs each frame's age, so that the NAT can drop such a packet.
- **Test:** `PortLookupTest.HandoverDuringAWaitInAnEdgeLeavesTheHolderUnknown` and
  `EventLogTest.ReportsPacketsThatWaitForTheirStamps`.
- **Rerun:** The script that showed it passes on real processes, in both forms.
- **Cost:** A look-up of such a time reads the files twice.
