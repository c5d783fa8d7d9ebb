# A server reverses a flow's roles with a RST and a SYN

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** After a RST with a TTL of 2 and a split handshake, no rule on responses matched.

**Cause.** A SYN after a RST restarted the row, with its sender as the client.

**Fix.** That SYN is only a proposal. A SYN-ACK with the sequence number of its sender's own SYN makes a split handshake, which keeps the roles, also on reused ports. The row outlives the RST by `unanswered_timeout`.
A server can also send a lost SYN *before* the client's. That looks exactly like a split handshake in the other direction, so a port below 1024 decides. Between two higher ports the first SYN still wins.

**Test.** `IdsNormalizerTest.NoDecoyMakesTheServerTheClientOfASplitHandshake`, and the scenario `SplitHandshakes` of `IdsLinuxStreamTest`, which failed in 95 of 500 trials.

**Cost.** A refused connection keeps its row for 120 s instead of 10 s, like an unanswered one.
