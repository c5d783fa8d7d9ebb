# A second SYN-ACK was dropped after a lost Fast Open reply

- **Found:** An independent model-run test of the detector with real Linux TCP and loss. There it hit only connections that the
  client had left.
- **Cause:** The server has sent a SYN-ACK and data, both are lost behind the detector, and the server has forgotten the
  connection. It answers the repeated SYN with a new sequence number. With a `drop` rule on TCP payload that SYN-ACK was dropped
  as `stream_overlap`, so the client could not connect from this port.
- **Fix:** The SYN-ACK passes if its window is apart from the stream's. Until the client's ACK selects an origin, data outside the
  stream's first 64 KiB is dropped. That also ends a miss: after two SYN-ACKs, the first one's data was inspected segment by segment.
- **On the way:** Keeping the first connection as a displaced one was rejected by analysis: both have the client's sequence numbers, so the
  server alone could steer its segments to the wrong one.
- **Remaining:** A SYN-ACK whose window overlaps the stream's is still dropped: a segment then has two offsets, and the detector
  cannot tell which SYN-ACK the client has (`IdsSecondSynAckKnownIssueTest`).
- **Test:** `IdsSecondSynAckTest`.
- **Cost:** Fast Open data of the other origin waits for its retransmission.
