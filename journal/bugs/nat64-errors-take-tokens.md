# NAT64's errors take the subscriber's upload tokens

**Found by** an independent model-run test of the NAT, NAT64, the rate limiter and the scan detector.

**Symptom.** An upload at 80% of its plan lost 30% while a server ignored Fragmentation Needed.

**Cause.** The gateway sends that error through the chain, from the subscriber's address.

**Fix.** It has the hop limit 255, and the limiter skips it. A second model-run test sent such errors as a subscriber without a router, and 2.39 MB passed a plan of 375 kB. So a gateway lowers a received 255 to 254, and in capture time, which has no gateway, no error is free. The bucket of foreign errors was rejected, since a partition's share of a plan allows only a few errors per second.

**Test.** `GatewayErrorTest.OnlyTheGatewaysNat64ErrorsTakeNoTokens` and `ForwarderTest.OnlyItsOwnTooBigErrorsKeepTheHopLimit255`.

**Cost.** With NAT64, the gateway changes the hop limit of those received errors. A gateway of 0.2.0 does not, so they are free until its upgrade.
