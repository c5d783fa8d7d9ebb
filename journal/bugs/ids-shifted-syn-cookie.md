# An older server's SYN cookie hides a parsed signature

**Found by** an independent model-run review of the manual's limits.

**Symptom.** Before Linux 7.3, a listener could start reading inside the inspected stream, so it saw another request than the parsers did.

**Cause.** Such a cookie is the sum of a hash, the client's sequence number and an index below 4. It stays valid if both numbers of an ACK move equally, to within 3.

**Fix.** The normalizer drops such a *shifted* segment until the server has answered. After both FINs, or a RST near a stream, the server may lack the connection again. The last ACK of an echo is shifted and must pass,
so from a shifted segment on, only payload is dropped. A FIN before forwarded bytes counts too, since those may be lost. The RST with which a listener answers a segment that overtakes the first one does not, because a client often ignores it.

A first version took the acknowledgement of the client's FIN for the close. The test found that lost bytes beyond the FIN hide it, in 78 of 2,000 trials.
Dropping every shifted segment would stall each echo protocol. Passing only the first segment until the server answers would cost most TLS connections a timeout. Dropping all payload after a RST would let a blind one end a connection.

**Still assumed.** The server does not forget the connection silently within the cookie's two minutes, and no RST overtakes a shifted segment behind the detector. In both cases the detector sees the packets of an ordinary echo, which it must forward.
The cookie of an earlier handshake has another offset, which the detector no longer knows.

**Test.** `IdsSynCookieTest`. The test machine's kernel refuses shifted cookies, so the listener is a model of the older formula.

**Cost.** If a client sends a second segment before the server has acknowledged a first one of at most three bytes, it must retransmit it. After a RST that was lost, or both FINs, a retransmission can stall if both streams have nearly equal lengths.
