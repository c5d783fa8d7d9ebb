# A plan that returned within one second was lost

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Of three Interim-Updates in one second, the third was answered and ignored if it named the first one's
  plan.
- **Cause:** It has the first one's attributes, so it counted as a repetition.
- **Fix:** A new datagram with an Acct-Delay-Time of 0 that arrives after the previous request is no repetition.
- **Test:** `RequestOrderTest.PlanReturnsWithinOneSecondOnlyByANewRequest`.
- **Rerun:** The script passes.
- **Cost:** 24 B per remembered session. Without Acct-Delay-Time, the third request still equals a repetition to another
  listener, and is ignored.
