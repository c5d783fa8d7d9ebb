# An aggregate dropped the end of a backlog

- **Found by:** an independent model-run test of the limiter's fixes.
- **Symptom:** 3,000 subscribers used 70% of an aggregate. After a pause of the store nodes for 3.8 s, 248 of 2,125 round trips failed.
- **Cause:** A regression of 64f2fe5. The aggregate had one debt, which each packet compared with rate × its own delay. A backlog's delays
  fall while that debt grows.
- **Fix:** `IntervalDebts` keeps one debt for each power of 2 of delay. A packet borrows from the highest interval that its delay reaches.
- **Rejected:** A bound by the longest recent delay would let one old packet lift the limit for a flood with a short delay.
- **Test:** `AggregateBacklogTest.BacklogWithFallingDelaysPassesAtTheAggregateRate` and `LongDelayOfOnePacketLendsNothingToShorterDelays`.
- **Rerun:** The reproducer loses nothing in three pauses, and that of 64f2fe5 still passes.
- **Cost:** One appended shard table, with 128 B per indebted aggregate. An upgrade forgets the aggregates' debts.
