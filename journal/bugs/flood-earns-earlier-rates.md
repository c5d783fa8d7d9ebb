# A flood over several partitions earns shares before it is detected

**Found by** an independent model-run test of the edge's credits.

**Symptom.** With 8 to 32 partitions on one full uplink, 500 new subscribers delayed the earlier ones by 3 to 8 s.

**Cause.** Each partition sees a small part of the flood, and took longer to detect it than the 300 ms after which a sample counts as an earlier rate.

**Fix.** No sample is taken, and the clock of `EarlierRates` stops, while a packet has waited for over 50 ms.

**Test.** `SlowUplinkTest.FloodEarnsNoSharesBeforeItIsDetected`.

**Cost.** A subscriber that starts while a stall's backlog drains has no share until it has drained.

**Open.** With 32 partitions on 50 Mbit/s, earlier subscribers still wait up to 4 s. Probably each partition's minimum credit, a second of its part of the link, admits the flood before any packet waits.
`KnownIssue.flood_earns_earlier_rates` expects that failure, and measures 5 to 11 s with all four functions and the gateway's default threads.
