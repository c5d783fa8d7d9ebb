# A pause of the store nodes counted twice in a stamp's delay

- **Found by:** an independent model-run test of 9108ac4.
- **Symptom:** After a delay of 1.2 s, a subscriber above its rate borrowed 4 s of it.
- **Cause:** A regression of 9108ac4. The leader added its pause to the edge's wait, even if that wait included the pause.
- **Fix:** The leader keeps a lower bound for the arrival time of each edge's unstamped records. Their age limits the sum.
- **Test:** `LimiterScenarioTest.PauseOfAllStoreNodesCountsOnceInTheBorrowedTokens`.
- **Cost:** None. `packets_delayed` keeps the sum, which is safe for look-ups.
