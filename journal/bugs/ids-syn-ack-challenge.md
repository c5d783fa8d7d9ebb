# A server whose SYN flood filter asks for a RST is unreachable

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** Each SYN-ACK with a wrong acknowledgement was dropped, so the client never sent the RST.

**Cause.** It answered no SYN.

**Fix.** It passes while the flow awaits its first SYN-ACK, and opens no stream. After two different SYNs it is still dropped: forwarding it stalled a connection in `IdsPortReuseTest`.

**Test.** `IdsNormalizerTest.ASynAckWithAWrongAcknowledgementPassesButOpensNoStream`.

**Cost.** None.
