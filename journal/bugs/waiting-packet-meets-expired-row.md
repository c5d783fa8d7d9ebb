# Packets that waited in a cut-off gateway meet expired NAT rows

**Found by:** an independent model-run test, and confirmed on real processes.

**Symptom:** After a cut of 4 s, the second fragment of a datagram whose first had passed was dropped as `unknown_fragment`.
After 18 s, a DNS reply was dropped as `no_mapping` too. Both had reached the gateway in time. A cut of 1 s lost neither.

**Cause:** Rows expire by stamp time, after `fragment_timeout` and `dns_timeout`. A partition learns of the wait only when
the gateway returns.

**Fix:** An incomplete datagram, and a DNS flow with an unanswered query, leave their translation in another table for 30 s.
It serves only a packet whose stamp reports a wait since before the expiry, and a release of the subscriber ends it.

**On the way:** Longer timeouts were rejected: a DNS lookup would hold its port three times as long, and lost fragments
would use up the quotas.

**Open:** Any other flow can still expire while its next packet waits, if it had been idle for almost its whole timeout. Keeping
those too would add an insertion to each expiry, and an outbound packet would need its port and its lease back.
Each table also has at most 65,536 rows per partition. `NatWaitingPacketKnownIssueTest` shows the first.

**Test:** `NatWaitingPacketTest`.

**Cost:** Up to two rows for 30 s per unanswered DNS flow or incomplete datagram, and one more look-up per first fragment.
