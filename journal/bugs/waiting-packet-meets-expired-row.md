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

**Fourth fix:** A DNS query after an answered one got a new port, and a full table of 500,000 rows refused every further flow for 30 s. A DNS flow
now leaves its mapping too, and the tables may be as large as the flow table. Beyond 500,000 rows they take 250,000 flows per 500 ms. Without that
bound, the flows that expire in one batch could exceed the size of its result and halt the partition.

**Open:** Faster expiries are not remembered. The subscriber's own new flows can take the free port first. Holding it would break the promised
timeouts and leases. `NatWaitingPacketKnownIssueTest` shows both.

**Test:** `NatWaitingPacketTest` and `NatExpiredFlowTest`.

**Cost:** Up to two rows for 30 s per unanswered DNS flow or incomplete datagram, and one more look-up per first fragment.
Each other expiry writes six rows, three of them shared by the subscriber's flows. A reported delay is an upper bound, so a packet that
arrived just after the timeout can restore its flow too.
A DNS flow's expiry writes three rows, two of them shared. That was not measured.
