# Late segments on reused ports hid a signature in Fast Open data

- **Found:** An independent model-run test of the detector, in two variants. A search over one and two late segments
  of the earlier connection, at each point of the new handshake, then found more: a late SYN, SYN-ACK or ACK was enough.
- **Cause:** The flow kept one guess of the client's SYN. A late packet replaced it and erased the SYN's data, so the true
  SYN-ACK started the stream after that data. A late SYN also replaced a handshake that had its answer.
- **Fix:** SYNs with data, proposed ones and displaced ones are kept until the handshake ends. A SYN-ACK restores the
  one that it answers, and is ignored if it answers none. A SYN only proposes to replace an answered handshake.
- **On the way:** ignoring all packets that fit neither stream would let a RST and a SYN with a low TTL hide an open
  connection. Letting the client's ACK choose among SYNs would let such an ACK choose the wrong one.
- **See also:** [A late SYN together with its SYN-ACK](ids-late-handshake-replaces-connection.md).
- **Test:** `IdsPortReuseTest`. Its first variants also pass with `chainkeeper run`.
- **Cost:** The data of a Fast Open SYN is stored until the client's ACK, and such a flow looks up its rare blobs.
