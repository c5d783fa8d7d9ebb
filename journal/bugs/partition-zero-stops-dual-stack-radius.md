# A stopped partition 0 stops dual-stack RADIUS requests everywhere

**Found by** an independent model-run test of the disks and RADIUS.

**Symptom.** In an IPv4-only cluster, each request also had a delegated /56. While partition 0 had no majority, none was applied or answered,
so an address's next holder got the replies to its previous holder's flows.

**Cause.** [The previous fix](listener-ignores-new-range.md) refused a request with an ignored prefix unless the listener had its lease on the plan, and only partition 0 renews that.

**Fix.** Such a listener sends the ignored prefixes with the report, and the NAT refuses it only if its own plan makes one of them a subscriber.
Without a NAT, or before protocol 8, the request takes effect for its other addresses and gets no answer.

**Test.** `UnconfirmedPlanTest`, and the test of the previous fix.

**Cost.** A field of protocol 8.
