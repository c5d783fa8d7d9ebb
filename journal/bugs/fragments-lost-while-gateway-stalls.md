# A datagram is lost if its fragments take two gateways and the first one's gateway stalls

**Found by** an independent model-run test of the packets' history.

**Symptom.** Of 60 datagrams during a pause or a cut of 3 s, 13 to 20 arrived whole. The other later fragments were `unknown_fragment`.

**Cause.** The other gateway held a later fragment for 1 s, and the NAT then dropped it.

**Fix.** While `complete_until` has not passed the start of the fragment's hold, the NAT drops it with `DropState::kEarlyFragment`, and the gateway holds and submits it again.
The state is in a field of the drop that 0.2.0 ignores, so it needs no protocol. A fragment whose first one arrives passes at its next submission, whatever other gateways do.
Holding every later fragment while a gateway is silent was rejected: a dead gateway would delay them all for 30 s.

A dead gateway keeps the progress back for good, so a fragment has at most 30 retries. They use at most half of the bytes for held fragments, and so displace none.
A fragment whose outcome waits for a flush, and the second pass of a hairpinned one, get no retry.

**Test.** `gateway_loss_test.test_later_fragment_waits_for_the_paused_gateway_of_the_first`, and `EarlyFragmentTest` for the bounds.

**Cost.** The cluster counts each refusal as `unknown_fragment`, and the gateway only the last. An idle partition logs no progress, so a fragment without a first one is retried once there.
While a gateway is dead, such a fragment can join a later datagram with its identification for 30 s instead of 1 s, as it could at its receiver. The limiter charges a fragment at its last submission.
