# The limiter policed a failover's backlog

**Found by:** an independent model-run test of recorded traffic.

**Symptom:** A subscriber at an even 40 Mbit/s, with a plan of 50, lost 690 to 1,423 of 59,300 packets as
`over_subscriber_rate` after cuts that delayed them by 0.35 s.

**Cause:** The new leader stamps the whole backlog with its arrival time, so the limiter saw one burst.

**Fix:** In 872e4e5, edges report how long their oldest record has waited, and the stamps carry that delay. A bucket that
runs empty borrows its rate times the delay, and repays with the tokens that it discards when it is full.
[Aggregates](aggregate-polices-backlog.md) needed a further fix.

**Test:** `LimiterBacklogTest.BacklogsOfASubscriberBelowItsRatePass` and `SenderAboveItsRateGainsTheDelayOnlyOnce`.

**Rerun:** At fc1c1fc, both variants of the reproducer lost nothing, with delays of 0.33 and 0.40 s.

**Cost:** A sender above its rate gains its rate times up to twice the delay, once. Each debt is a row.
