# A second SYN-ACK is dropped after a lost Fast Open reply (open)

- **Found:** An independent model-run test of the detector with real Linux TCP and loss. There it hit only connections that the
  client had left.
- **Cause:** The server has sent a SYN-ACK and data, both are lost behind the detector, and the server has forgotten the
  connection. It answers the repeated SYN with a new sequence number. With a `drop` rule on TCP payload that SYN-ACK is dropped
  as `stream_overlap`, so the client cannot connect from this port.
- **Why it is open:** No fix has been written. The same packets, with the second SYN-ACK lost instead, would erase a partial match
  (`IdsConnectionStartTest.ASecondSynAckErasesNoDataOfTheFirst`). Keeping the first connection as a displaced one was rejected by
  analysis: both have the client's sequence numbers, so the server alone could steer its segments to the wrong one.
- **Left to try:** Forwarding the SYN-ACK, and dropping the data of either origin until the client's ACK has selected one.
- **Test:** `IdsSecondSynAckKnownIssueTest`.
