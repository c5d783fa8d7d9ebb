# A plan change was answered and lost

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** An Interim-Update set no plan in the second of the previous request, or with a missing or smaller
  Acct-Session-Time.
- **Cause:** One number, an age or a Unix time, had to increase.
- **Fix:** An increase of the timestamp or of the session time counts. At a tie, a request with new attributes is
  applied.
- **Test:** `RequestOrderTest.EachNewerUpdateSetsThePlanAndNoRepetitionDoes`.
- **Rerun:** All three scripts pass.
- **Cost:** None.
