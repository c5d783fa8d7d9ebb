# A repeated initial sequence number hid a request after a Fast Open SYN

- **Found:** A random search of an independent model-run test, with repeated and decreasing initial sequence numbers.
- **Cause:** The server acknowledges a SYN's data, and the client does not finish that handshake. It connects again with the same
  sequence number. Its new bytes counted as a retransmission, and the copies to compare them with were already freed.
- **Fix:** Each further SYN-ACK or SYN with data restores the copies from the recorded SYN. Bytes that contradict them are dropped, as
  they already were if the server had not acknowledged the data.
- **On the way:** Keeping the copies until the handshake ends was tried first, and undone for the cost below. It would also drop a keepalive
  with a garbage byte. Restarting the client's stream was rejected by analysis: at a further SYN-ACK a server could open a gap in it, and at
  the client's ACK a client could. A SYN with other data reaches the server before either.
- **Incomplete at first:** An independent model-run test freed the copies again with a late copy of the first SYN-ACK. Now no server's segment frees them
  before the client has chosen among several SYN-ACKs, and afterwards no unchosen SYN-ACK or segment from before the stream's start
  (`ALateCopyOfTheFirstOneHidesNoRequest`, `ALateResponseAfterTheFirstOneHidesNoRequest`). A late segment of a connection whose server had a higher
  sequence number looks like one after a gap, and still does (`IdsSecondSynAckKnownIssueTest.ALateResponseWithAHigherSequenceNumberHidesNoRequest`).
- **Measured:** 6,000 random sequences of two or three handshakes on real processes. Misses fell from 981 of 1,964 to 0. None of the 2,048
  clients that repeated their own bytes lost a packet.
- **Cost:** A client that abandons a Fast Open handshake, and reuses its ports and sequence number for other bytes within `unanswered_timeout`,
  is dropped as `stream_overlap` even if those are harmless: 1,445 of 1,988 such clients, up from 454. RFC 9293 section 3.4.1 forbids that reuse.
- **Test:** `IdsSecondSynAckTest.ARepeatedClientSequenceNumberHidesNoRequest` and `ASynWithARepeatedSequenceNumberHidesNoRequest`.
  `ARequestThatIsRepeatedAfterItsSynIsForwarded` and `AKeepaliveAfterAcknowledgedSynDataIsForwarded` check for false drops.
