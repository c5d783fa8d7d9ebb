# A decoy that is lost behind the detector hides an alert (open)

- **Found:** It remained after the fix of [conflicting retransmissions](ids-conflicting-retransmission-forwarded.md).
- **Cause:** Without a drop rule on TCP payload nothing is dropped, and the first bytes for a position win. The receiver
  reads the later ones if the first were lost.
- **Tried:** Matching a conflicting retransmission by itself. That raises the alert, but fails
  `IdsReassemblyTest.I8FirstBytesWinAndDifferingBytesRaiseAnEvent`: its packets have the same form, and the promise that the
  first bytes win forbids the alert. It also misses a signature across two replacements, and every buffer rule.
- **Why no fix is complete:** Two segments with differing bytes look the same here whether the first arrives or is lost. An
  alert for the second is wrong in one case, and its absence in the other. Only a drop makes both cases equal. The conflict
  raises an `anomaly` if the first bytes are still compared. Likewise, a decoy that completes a datagram, followed by its
  replacement, looks like two datagrams with one identification, so a rate rule either misses it or counts mixtures.
- **Left to try:** Treating a segment whose TTL is below that of its stream as unconfirmed. The flow's row has no field for
  a TTL, and a decoy that is lost in another way would still hide its alert.
- **Test:** `IdsDecoyKnownIssueTest.WithoutADropRuleADecoySegmentHidesNoAlert`.
