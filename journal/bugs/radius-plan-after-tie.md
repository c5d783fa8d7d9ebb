# The holder lacked its plan after a tie

- **Found by:** a model-run review of the fix for ties.
- **Symptom:** After two Starts of one second and the Stop of the later arrival, the remaining session had its identity
  and no plan.
- **Cause:** The second Start released the address, and only the rate limiter had known the first plan.
- **Fix:** The NAT keeps each candidate's plan. While the holder lacks it, each report for the address asks the listener
  for a follow-up report that sets it. The response waits for that report.
- **Test:** `RequestOrderTest.HolderGetsItsPlanBackAfterATie`,
  `RequestOrderTest.UpdateWithoutAPlanThatDecidesATieRestoresThePlan`, and `LocalListenerTest` on real processes.
- **Rerun:** There is no script.
- **Cost:** The plan's name per session. The address has the default plan for one commit.
