# A plan that returned within one second was lost

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Of three Interim-Updates in one second, the third was answered and ignored if it named the first one's
  plan.
- **Cause:** It has the first one's attributes, so it counted as a repetition.
- **Fix:** A new datagram with an Acct-Delay-Time of 0 that arrives after the previous request is no repetition.
- **Test:** `RequestOrderTest.PlanReturnsWithinOneSecondOnlyByANewRequest`.
- **Rerun:** The script passes.
- **Cost:** 24 B per remembered session.
- **Open:** Without Acct-Delay-Time, the third request is ignored. No fix is possible: "A, B, A in one second" and "A, B,
  and A repeated to another listener" give the same attributes, a new Identifier and the same arrival times, and end with
  different plans. `RequestOrderKnownIssueTest.PlanReturnsWithinOneSecondWithoutADelayAttribute` shows it.
