# Multipath TCP splits a signature over subflows

**Found by** an independent model-run review of the manual's limits.

**Symptom.** Each subflow was a stream of its own, so a signature across two of them passed.

**Cause.** The normalizer let the endpoints negotiate Multipath TCP.

**Fix.** `TcpEdit::kRemoveMultipath` removes `MP_CAPABLE` and `MP_JOIN` from each SYN, and from each client segment that could complete a handshake. A server with SYN cookies keeps nothing of the SYN, so the ACK's option counts too.

**Test.** `IdsNormalizerTest.NoSegmentThatCanCompleteAHandshakeOffersMultipath` and `TcpEditTest`. The fallback of a real stack was not tested: the test machine has Multipath TCP disabled.

**Cost.** A connection cannot move between this network and another one. The bare ACKs of a client that has sent at most three bytes leave the fast path.
