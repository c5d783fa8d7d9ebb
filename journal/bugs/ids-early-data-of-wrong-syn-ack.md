# Early data was restored for the wrong SYN-ACK, or for none

- **Found:** An independent model-run test of 54174ee. Data that overtook a second SYN-ACK passed `drop`. Two SYN-ACKs hid a response
  from `alert` rules. A closed connection's data stalled the next one with the same server sequence number.
- **Cause:** 92a7004 restored early data only at a SYN-ACK that set the origin, and also kept data that followed its own SYN-ACK.
- **Fix:** The client's ACK restores the data of the origin that it chooses. With a `drop` rule, a further SYN-ACK that its data has
  overtaken is dropped, as in 1c1e9b9. A new SYN frees an established connection's early data.
- **Test:** `IdsSecondSynAckTest.DataThatOvertakesTheSecondOneHidesNoSignature`, `DataOfTheFirstOneAlertsIfTheClientChoosesIt` and
  `ReorderedDataAfterItsSynAckJoinsNoLaterConnection`.
- **Regression of the narrowing below,** found by an independent model-run test: the early bytes expired after `closed_timeout` although the client held them.
  A forwarded SYN-ACK now keeps them for `unanswered_timeout` (`DataThatOvertakesAForwardedOneOutlastsTheClosedTimeout`).
- **Saved state:** 1c1e9b9 kept early data among the unacknowledged bytes, so it was lost in a restore. A SYN-ACK now takes it
  from there too (`IdsEarlyCopyTest`).
- **Cost:** That SYN-ACK is dropped even if its data is harmless.
- **Narrowed later:** It is dropped only if the first byte has overtaken it, since the client cannot read past a gap, and the gap's bytes are
  dropped until its ACK (`IdsSecondSynAckTest.ASynAckThatHarmlessDataHasOvertakenIsForwarded`). In 20,000 random orders on real processes,
  harmless connections that lost a segment for good fell from 2,663 to 1,549, and none of 12,008 attacks arrived. The rest would need a second
  parser for the server's stream, which was not tried (`IdsSecondSynAckKnownIssueTest.ASynAckThatAHarmlessMessageStartHasOvertakenIsForwarded`).
- **On the way:** Not keeping the data that follows its own SYN-ACK hid a signature in 1 of 30,000 random orders of two SYN-ACKs.
- **Decoys:** In those orders, misses with `drop` fell from 1,754 to 52. In the rest, harmless bytes replaced early ones after another SYN-ACK.
  An early segment that contradicts early bytes for the same SYN is now dropped, which leaves none
  (`IdsSecondSynAckTest.ADecoyAfterAnotherSynAckReplacesNoEarlyData`). That takes 24 bytes per early segment.
- **Open:** With `alert`, misses fell from 4,357 to 2,646. Alert rules follow only the first SYN-ACK with data
  (`IdsSecondSynAckKnownIssueTest.DataOfAnUnusedSynAckHidesNoAlert`), if the client's first ACK is lost before the detector. Taking the start of the
  acknowledged early bytes for the origin was rejected by analysis: a server could move it by sending bytes before its SYN-ACK's number.
  Recording each SYN-ACK's number was not tried.
