# A repeated initial sequence number hides a request after a Fast Open SYN (open)

- **Found:** A random search of an independent model-run test, with repeated and decreasing initial sequence numbers.
- **Cause:** The server acknowledges a SYN's data, and the client does not finish that handshake. It connects again with the same
  sequence number. Its new bytes count as a retransmission, and the copies to compare them with are already freed.
- **Tried:** Keeping the copies until the handshake ends. In 10,000 tuples, misses fell from 38 to 18, but drops of harmless
  connections rose from 96 to 123, so it was undone.
- **Left to try:** Starting a new connection at a further SYN-ACK that acknowledges less than the first. A server could then steer
  segments between two connections with one client sequence number.
- **Test:** `IdsSecondSynAckKnownIssueTest.ARepeatedClientSequenceNumberHidesNoRequest`.
