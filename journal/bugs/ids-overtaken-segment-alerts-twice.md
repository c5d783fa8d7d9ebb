# An overtaken segment and its retransmission alerted twice (fixed in part)

- **Found:** An independent model-run test of 122c68b, with Linux TCP under reordering: 5 double alerts in 7,412 dialogues.
- **Cause:** Without a `drop` rule, a segment with a stale timestamp alerts by itself. Its recorded matches cancelled only those of its own
  bytes at their acknowledgement, not those of a valid retransmission or of a further stale copy.
- **Fix:** A valid segment's matches in the kept bytes use up those records. A stale copy of kept or held bytes raises no alert.
- **On the way:** Recording the matches of such a copy too hid the alert of another occurrence.
- **Measured:** 10,000 random orders on real processes. With equal cuts, extra alerts fell from 1,261 of 5,000 streams to 0, and with differing
  cuts from 1,161 to 296. No alert was lost.
- **Open:** A stale segment that overlaps known bytes only in part repeats their alerts. Deferring all its alerts to the acknowledgement was rejected
  by analysis, since that would lose those of packet rules. Deferring single matches was not tried.
- **Test:** `IdsDiscardedBytesTest.StaleSegmentsAndTheirRetransmissionsAlertOnce` and `AStaleSegmentHidesNoAlertForOtherPositions`, and the expected
  failure `IdsStaleSegmentKnownIssueTest`.
- **Cost:** One lookup per segment of a flow that has had unconfirmed bytes, urgent bytes or a recorded SYN.
