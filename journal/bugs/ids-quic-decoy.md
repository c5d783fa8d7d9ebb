# A QUIC decoy hides a ClientHello

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies, as a lead.

**Symptom.** An Initial packet with a low TTL supplied a harmless part of a ClientHello, or a whole one that matched a `pass` rule. The real one then passed.

**Cause.** The first bytes won, and the others were forwarded. A decoy that completed the hello also erased its state, and a passed flow was not inspected again.

**Fix.** A packet that contradicts earlier frames is dropped. The frames of a hello in several packets stay until the server's hello arrives, which the connection's keys authenticate. A client's packet is tried with the keys of every stored connection,
and not only of the latest. In a flow that a hello has passed, each later hello within `stream_depth` must match a `pass` rule again.

**Test.** `IdsQuicDecoyTest`.

**Cost.** Only with `quic` rules: about 2 kB per connection for a round trip, and the decryption of the server's first packets. A flow that a hello has passed is waived only at `stream_depth`.

**Regression,** found by an independent model-run test of the network functions. No server's hello follows a Retry with the same keys, so those copies stayed, and a socket's 18th connection reached the message limit.
A Retry now releases the frames of the connection ID that its integrity tag names (`CopiesEndWithARetryForTheirConnectionId`).

**Still open,** by reading. Hellos that get no answer keep their copies until the flow expires. A Retry also releases the frames that passed while it was in flight, which a server may have accepted for their token.
