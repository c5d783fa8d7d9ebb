# A retried later fragment reached another subscriber, and retries exhausted a subscriber's tokens

**Found by** an independent model-run test of the [retry of later fragments](fragments-lost-while-gateway-stalls.md), which no release has.

**Symptom.** A gateway crashed with the first fragment of a datagram for one subscriber. 15 s later the server used the same identification for another subscriber of that public address, who received the first one's 800 bytes.
After a cut of 10 s, the limiter also dropped 65 to 68 packets of a subscriber at 70% of its rate.

**Cause.** Each retry advanced the fragment's arrival time by 1 s, and any first fragment with its key released it. So the NAT could not see its age, and the limiter saw all fragments of a stall as one burst.

**Fix.** The retry is undone: a later fragment waits once, for 1 s, and the NAT's drop is final.

**Test.** `gateway_loss_test.test_timed_out_fragment_joins_no_later_datagram_while_a_gateway_is_paused`.

**Cost.** A datagram is lost again if its first fragment waits at another, stalled gateway.
