# An aggregate's overload outlasts itself, and spares large packets

**Found by** an independent model-run test of the NAT, NAT64, the rate limiter and the scan detector.

**Symptom.** With a burst of 8 s, drops went on for 4 s. A subscriber's own excess counted as `over_aggregate_rate` for good. Packets of 3,000 bytes lost nothing while the others lost 80%.

**Cause.** Rationing lasted until shares of the burst had refilled. An excess packet found tokens that the overload had left in its bucket. A packet too large for a window was not rationed.

**Fix.** The reserves and the level of rationing are shares of at most 1 s of the rate. An excess packet in a window with a full grant counts as `over_subscriber_rate`. A large packet earns the windows' fraction.

A second model-run test still saw drops for 1.43 s at 88% load: a window that began near the end of the refill kept its ration for 1 s. A window now lasts 125 ms. At 90% load the model's last drop was after 1,578 ms with windows of 1 s, 1,039 ms with 250 ms, and 910 ms with 125 ms.

**Test.** `AggregateTest.DropsEndWithinASecondOfAnOverloadWhateverTheBurst`, `DropsEndWithinASecondAtTheHighestLosslessLoad`, `AfterAnOverloadASubscribersExcessHasItsOwnReason` and `PacketsThatFitNoWindowLoseTheSameFraction`.

**Cost.** Below 21 kB per second and partition, or 336 kB per second, each packet waits for the shard. At light load a partition sends up to 8 requests per second, plan and direction, instead of 1.
