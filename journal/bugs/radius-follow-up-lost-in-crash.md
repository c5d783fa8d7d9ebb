# A listener's crash between two follow-ups lost the holder's plan

- **Found by:** an independent model-run test of the RADIUS fixes at 946bd75.
- **Symptom:** After a tie and the owner's Stop without an address, the remaining session had no plan, although the
  repeated Stop was answered.
- **Cause:** Such a Stop found only sessions that had not ended.
- **Fix:** An ended session stays in the index while it has the address's flows, or the holder lacks its plan.
- **Test:** `StopFollowUpTest.RepeatedStopAsksAgainUntilThePlanIsRestored`.
- **Rerun:** The finder's script passes on real processes.
- **Cost:** None.
