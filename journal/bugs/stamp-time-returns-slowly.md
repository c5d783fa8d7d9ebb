# Stamp time returns slowly after most clocks ran ahead

**An [inherent limit](../recovery-limits.md).** **Found by** reading the design of [stamp time](../stamp-time.md).

- **Symptom:** After most hosts were 10 s ahead for over a minute, stamps stay ahead for 1,000 s. `clock_offset` events and an alert report it.
- **Cause:** Functions keep times in their rows, so stamp time cannot go back. It runs 1% slower.
- **What failed:** Running 20% slower while the offset exceeded 500 ms passed the test, which needs at least 15%. The rate limiter refills by
  stamp time, and dropped 59 of 400 packets of a subscriber at 95% of its rate. At 1% it drops none. Any rate of return is taken from every plan.
- **Not built:** Separate times for timers and for events would avoid both, and would change the function API and the archive.
- **Test:** `ClockTest.StampTimeReturnsAtOnePercentAfterAllClocksWereAhead`. `LimiterScenarioTest.ReturnOfStampTimeDropsNoPacketBelowTheRate` guards against that attempt.
