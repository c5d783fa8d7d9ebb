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

**Second fix:** Any other flow could still expire while its next packet waited. With a live clock, each unfinished flow now leaves
its state and its mapping too. A waiting packet of either direction takes the port back, and starts a lease if the block was released.

**Third fix:** An independent model-run test paused a partition's majority for 5 s, and all 72 waiting packets were dropped or got another port.
9108ac4 reports that wait in stamps, which left 16. An inbound packet from a new peer found no expired flow, and an outbound ICMP error
could restore none. Both now use the expired mapping, and change no state.

**Open:** A DNS query after an answered one still gets a new port, which its reply reaches. Remembering every answered lookup would
displace the unfinished flows. Each table has at most 500,000 rows per partition, up from 65,536. Without a bound, 4 million flows that expire in one batch
after a stop would exceed the size of its result. `NatWaitingPacketKnownIssueTest` shows it. The subscriber's own new flows can take the
free port first. Holding it would break the promised timeouts and leases.

**Test:** `NatWaitingPacketTest` and `NatExpiredFlowTest`.

**Cost:** Up to two rows for 30 s per unanswered DNS flow or incomplete datagram, and one more look-up per first fragment.
Each other expiry writes six rows, three of them shared by the subscriber's flows. A reported delay is an upper bound, so a packet that
arrived just after the timeout can restore its flow too.
