# One packet in a cut-off gateway lifts the limit of subscribers on other gateways

**Found by** an independent model-run test of the clients' records under faults.

**Symptom.** One packet waited for 17 s in a gateway. A flood through another gateway then passed 165 kB in a second, instead of 25 kB.

**Cause.** The limiter kept one recent delay for each partition, and lent to every bucket.

**Fix.** A subscriber's bucket borrows only for the delays in that subscriber's own stamps. Aggregates still use the partition's.

**Test.** `LimiterBacklogTest.DelayOfAnotherSubscribersPacketLendsNothing`. The reproducer passes.

**Cost.** While packets wait for over 15 ms, each of their subscribers has a row in the new table `subscriber_delays`, which is
written about four times per second.
