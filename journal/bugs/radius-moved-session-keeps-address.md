# A session that changed its address keeps the first one's identity

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Alice moved to another address, and stopped with that one. The first address kept her identity and plan until its next Start.
- **Cause:** A request with an address goes only to that address's partition.
- **Open:** No fix was built. That partition's input equals that of a session that continues, so a fix must send every Stop to every
  partition, or keep a directory of the sessions' addresses.
- **Test:** `RequestOrderKnownIssueTest.StopWithAnotherAddressEndsTheIdentityOfTheFirst`.
