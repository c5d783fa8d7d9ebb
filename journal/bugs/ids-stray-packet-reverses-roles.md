# A stray packet before the handshake reversed the roles or hid responses

- **Found:** An independent model-run test of the network functions. A late FIN or segment of an earlier
  connection was enough.
- **Cause:** The stray packet fixed the roles and a stream's origin. A SYN replaced them only if its own
  stream had another origin.
- **Fix:** Any SYN that does not repeat the client's own proposes a new connection. Until the client has
  acknowledged an answer, the server's first SYN overrides what its earlier packets did. Two bits of the
  flow's row that were zero hold that state.
- **Test:** `IdsConnectionStartTest.AStrayPacketBeforeTheHandshakeHidesNothing`. Both scripts pass on real
  processes.
- **Cost:** None.
