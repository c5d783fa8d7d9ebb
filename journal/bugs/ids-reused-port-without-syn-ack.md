# A connection on reused ports was not parsed without its SYN-ACK

- **Found:** An independent model-run test of the detector: a random search that withholds every SYN-ACK from it.
- **Cause:** Only the server could accept a proposed SYN, so the client's data went to the earlier connection.
- **Fix:** A client's segment selects the SYN that it continues, if it acknowledges data that the earlier connection's server has not sent.
  That server would discard it, so no segment of an open connection can be diverted.
- **On the way:** Doing so after the server's payload had been waived dropped the new response as `payload_omitted`. That case is excluded.
- **Remaining:** With a lower acknowledgement number the segments are valid in both connections, and a forged SYN would hide them if they
  selected it (`IdsHandshakeKnownIssueTest`). Late segments also still cause misses in that search.
- **Tried:** Selecting the SYN with any acknowledgement number. `IdsPortReuseTest.AnIgnoredSynHidesNoOutOfOrderData` then loses its alert,
  and the known issue's test still fails. Both start with the same headers; only the unseen SYN-ACK tells them apart.
- **Test:** `IdsPortReuseTest.TheClientsDataAcceptsItsSynWithoutASynAck`.
