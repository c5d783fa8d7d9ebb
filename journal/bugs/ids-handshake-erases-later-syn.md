# The end of a split handshake erases the client's next SYN

**Found by** the differential test with Linux, once it had a decoy SYN before the client's: 8 of 3,000 trials.

**Symptom.** A server split a handshake, and completed it only after the client had given up and reused its port. It then split the next one, became that flow's client, and escaped the rules on responses.

**Cause.** The completion cleared both proposals, so the client's next SYN-ACK looked like that of an ordinary server.

**Fix.** The proposal of the side that sent the SYN-ACK stays, unless it is that of the completed connection. The opener's is still cleared: it may be a late copy of an earlier SYN, whose answer would replace the connection.

**Test.** `IdsNormalizerTest.AnEarlierHandshakeDoesNotEraseTheClientsNextSyn`, and the scenario `FirstDecoySyn` of `IdsLinuxStreamTest`.

**Cost.** Such a flow keeps its handshake row.
