# Two plan changes within one round trip lost the subscriber's tokens

- **Found by:** an independent model-run test of 33598d8.
- **Symptom:** After an aggregate's drops and two plan changes, 1 packet passed instead of 100. e92c4c4 covered only one change.
- **Cause:** The second export cancelled the pending import. An import was also discarded if the bucket's limit had changed meanwhile.
- **Fix:** The shard tracks how many tokens a pending import can still add: the bucket's least free capacity since the move, under any
  limits. An export returns that number, and the complete phase passes the previous move's unspent tokens on, up to it.
- **Test:** `LimiterScenarioTest.TwoPlanChangesWithinOneRoundTripKeepTheTokens` and `PlanChangesWithinOneRoundTripApplyEachBurst`.
- **Cost:** One appended shard table, and a look-up in it for each packet under an aggregate. An export's result has 8 more bytes.
