# An early Stop did not end a session with a reused ID

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** A user reconnected with the same ID, and the second Stop, without an address, overtook the second Start. The
  user kept the identity and the plan.
- **Cause:** 02cdec1 adds the stored Stop before the Start. The history then had only the first session, so the Stop was taken
  for a repetition or was skipped.
- **Fix:** If the report then creates a session and provably precedes the Stop, the Stop is applied to that session.
- **Test:** `OvertakingStopTest.SecondSessionWithTheId*`.
- **Cost:** The ended session's plan applies until the Start's follow-up commits.
