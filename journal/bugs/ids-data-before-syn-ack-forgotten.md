# A response that overtook its SYN-ACK passed a `drop` rule

- **Found:** With real Linux TCP and Fast Open, reordered on both sides of the detector: 1 of about 8,000 planted signatures.
- **Cause:** The SYN-ACK erased the server's earlier data, which a client should discard. But the client received the SYN-ACK
  first and kept the data, so the stream had a gap in the signature.
- **Fix:** The copies of `UnacknowledgedBytes` within 64 KiB after the SYN-ACK join the restarted stream.
- **On the way:** After cd34e66 such data went to a replaced connection with nearby sequence numbers, which hid 2 of 2,042
  signatures. Now only one that it fits exactly gets it.
- **Later:** ids-early-data-without-drop-rules.md and ids-early-data-after-open-connection.md complete this fix.
- **Test:** `IdsConnectionStartTest.DataThatOvertakesTheSynAckJoinsTheResponse`.
- **Cost:** An `alert` rule that matches within the early data can alert again at the SYN-ACK, as it did at a retransmission.
