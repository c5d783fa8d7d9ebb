# The gateway's figures omit the normalizer

**Found by** a model-run review of the benchmark's history.

**Symptom.** With the normalizer, the IDS dropped over half of the packets of `bench-routers`, so its chain had `normalize = false`.

**Cause.** The routers sent an answer without awaiting the segment that it acknowledges. Two devices, 16 source ports or a fair queue then let it overtake that segment.

**Fix.** `TcpEndpoints` holds a segment until everything that it acknowledges has passed the gateway. Its delay counts from that arrival. The packets, sizes and shares are unchanged.

- Only holding would give a bulk flow one round trip for each change of direction. So a connection holds at most 24 packets, and beyond that its oldest acknowledges only what has arrived.
- Only lowering the acknowledgements would leave the last bytes of each train unacknowledged, and the IDS would store them until the flow's next train.
- One source port keeps the order on one link, but not on two devices or in an overload.

Nothing is retransmitted, so after a real loss the IDS drops the rest of that connection, within its depth.

**Tests.** `RouterTrafficTest.AcknowledgesOnlyWhatHasArrivedAndSendsEveryPacket`, and `GatewayLoad.mobile`, which fails on any drop of the IDS.

**Cost.** Data and its acknowledgement are now in different batches, as on a real network. The generators of `bench` nearly always have both in one, which
[hides half of the bytes between hosts](../time-breakdown-through-gateways.md#bytes).
