# A late or forged handshake replaced an open connection

- **Found:** A search over two late segments of an earlier connection, at each point of a new one on the same ports.
- **Cause:** A flow had the state of one connection. A late SYN with its SYN-ACK, or a RST and a SYN that were lost
  behind the detector, erased it. The true segments were then inspected alone, or taken for bytes beyond the depth.
  Also, a late response before the SYN-ACK left the server's origin disputed, so that a late acknowledgement moved it, and
  an acknowledgement did not choose between two SYN-ACKs less than 64 KiB apart.
- **Fix:** The replaced connection moves to the table `displaced_flows`, and each segment goes to the connection that it
  fits. If a third connection erases it while it may be open, data outside the window is dropped. The server's first SYN is never disputed,
  and before the server's data the acknowledgement selects the origin exactly.
- **On the way:** Routing only segments without SYN let a late segment separate a SYN from its SYN-ACK. Routing each
  repeated SYN to its old connection erased the new one. Refusing all waivers cost the payload bypass, so a flow whose
  inspection has ended forgets an older connection.
- **Test:** `IdsPortReuseTest.NoSegmentAfterALateSynOrResponseChangesTheResult` and `IdsDisplacedConnectionTest`. The whole
  search failed in 1,890 cases before, and in none after.
- **Cost:** A replaced connection counts as a flow and keeps its buffers until its timeout, or until the newer one ends.
  With a drop rule, a late segment of a connection whose state is lost can be dropped as `stream_overlap`.
