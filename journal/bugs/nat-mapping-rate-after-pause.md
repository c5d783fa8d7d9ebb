# A gateway's pause makes the NAT refuse flows as `mapping_rate`

**Found by** an independent model-run test of the NAT, NAT64, the rate limiter and the scan detector.

**Symptom.** Every SYN that had waited over 1 s was refused, at a tenth of the limit.

**Cause.** The other gateway had moved the schedule of the cell rate algorithm to the present.

**Fix.** `MappingRateLimiter` gives packets that were overtaken by 250 ms a schedule of their own, which they can use only while the current one has room.
Counting them at the latest arrival was rejected: a long backlog within the limit would exceed the burst.

**Test.** `NatWaitingPacketTest.MappingRateRefusesAnOvertakenBacklogOnlyAboveTheLimit`.

**Cost.** With that key, a row per subscriber. During a pause a subscriber can get up to twice the rate, if neither gateway's share exceeds it.
