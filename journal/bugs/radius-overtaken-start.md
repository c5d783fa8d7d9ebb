# An overtaken Start was ignored, or won wrongly

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A Start after its own Stop or Interim-Update had no effect. One without times replaced its successor.
- **Cause:** Each request was applied or discarded whole, and its arrival counted as its exact time.
- **Fix:** Every request adds to its session's bounds, and a late Start supplies a missing plan or identity. Times are
  intervals.
- **Test:** `RequestOrderTest.OvertakenStartWithoutTimesMakesTheIdentityUnknownUntilItsStop`,
  `RequestOrderTest.StartThatItsStopOvertookEndsThePreviousIdentity`,
  `RequestOrderTest.StartThatItsUpdateOvertookAddsItsPlanAndIdentity`.
- **Rerun:** The finder's script was lost, so these cases are reconstructed.
- **Cost:** Two Starts within 30 s, with no time attribute and no Stop, give no identity until a later request.
