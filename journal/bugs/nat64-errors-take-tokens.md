# NAT64's errors take the subscriber's upload tokens

**Found by** an independent model-run test of the NAT, NAT64, the rate limiter and the scan detector.

**Symptom.** An upload at 80% of its plan lost 30% while a server ignored Fragmentation Needed.

**Cause.** The gateway sends that error through the chain, from the subscriber's address.

**Fix.** It has the hop limit 255, which no packet from behind a router has (RFC 5082), and the limiter skips it. The bucket of foreign errors was rejected, since a partition's share of a plan allows only a few errors per second.

**Test.** `GatewayErrorTest.OnlyTheGatewaysNat64ErrorsTakeNoTokens`.

**Cost.** If the inside router does not decrement hop limits, a subscriber can send such errors beyond its plan.
