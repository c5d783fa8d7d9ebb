# Two plan changes within one round trip lose the subscriber's tokens (open)

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** After an aggregate's drops and two plan changes, 1 packet passed instead of 100. e92c4c4 covers only one change.
- **Cause, from reading the code:** `export_bucket` cancels the pending import, and exports only the lower bound.
- **Not fixed:** No fix has been attempted.
- **Expected-failure test:** `LimiterKnownIssueTest.TwoPlanChangesWithinOneRoundTripKeepTheTokens`.
