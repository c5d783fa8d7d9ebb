# Packets that waited in a cut-off gateway meet expired NAT rows

**Found by:** an independent model-run test, and confirmed on real processes.

**Symptom:** After a cut of 4 s, the second fragment of a datagram whose first had passed was dropped as `unknown_fragment`.
After 18 s, a DNS reply was dropped as `no_mapping` too. Both had reached the gateway in time. A cut of 1 s lost neither.

**Cause:** Rows expire by stamp time, after `fragment_timeout` and `dns_timeout`. A partition learns of the wait only when
the gateway returns.

**Open:** The partition cannot tell a cut-off gateway from a dead or idle one, so a fix must keep such rows for the 30 s of
the longest cut. A DNS lookup would hold its port three times as long. Incomplete datagrams would have 16 times as many rows, and
need a table outside their quotas that a subscriber's release also clears. Neither was built. Raising both timeouts by 30 s
avoids the loss at those costs.

**Test:** `NatWaitingPacketKnownIssueTest`, expected to fail.
