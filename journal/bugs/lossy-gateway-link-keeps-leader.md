# A leader keeps its partitions although its link to a gateway loses most packets

**Found by** an independent model-run test that checked clients' records against the promises.

**Symptom.** At a loss of 50 to 90%, packets waited 3 to 17 s. A full cut cost 0.35 s.

**Cause.** A link counted as usable whenever a heartbeat had returned within the timeout, and each wrong suspicion doubled that timeout.

**Fix.** `LossEstimate` calls a loss heavy after about five lost heartbeats, unless they are one series. Followers report the loss of the links that they verify. A leader with a waiting
gateway and a heavy loss hands over only to a follower that has measured a light one, and a planned transfer avoids a heavy one. Real processes then waited 0.36 to 0.6 s, at losses of 30 to 90%.

**Test.** `LossyGatewayTest`, and `UniformLoadTest.GatewayLinkLoses*`.

**Cost.** `LinkAnswer.losses` is part of protocol 8, so the fix needs a final upgrade. `status` does not list a lossy link.
