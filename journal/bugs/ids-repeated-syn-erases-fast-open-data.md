# Copies of a SYN among late segments hid a signature, or repeated an alert

- **Found:** An independent model-run test of the detector with real Linux TCP, in three variants: a late ACK, its RST and
  the SYN again without data; a copy of the SYN and a late SYN-ACK, which 2b51db1 handled; and a late response after the next SYN.
- **Cause:** Each replaced the connection's state. In the first, the SYN-ACK restored no data, because the stream already had
  the origin of its SYN. A random search over up to three late segments and copies also showed that a whole late handshake
  erased the record of the true SYN, and that each copy of a proposed SYN alerted.
- **Fix:** The [replaced connection is kept](ids-late-handshake-replaces-connection.md). A SYN-ACK also restores a SYN whose
  data the stream lacks. The end of a handshake removes only its own SYNs. A recorded SYN raises no second alert.
- **See also:** [Late SYNs and SYN-ACKs that reached the wrong connection](ids-late-syn-reaches-wrong-connection.md).
- **Test:** `IdsPortReuseTest.NoCopyOfTheSynAmongLateSegmentsChangesTheResult`, `AWholeLateHandshakeBeforeTheSynAckChangesNoResult`
  and `IdsDisplacedConnectionTest`. The three scripts pass on real processes.
- **Cost:** Up to 4 KiB of unanswered SYNs stay with a flow.
