# The early Stop of a session of under 2 s was ignored

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** Without Event-Timestamp, a Stop without an address overtook its Start. The user kept the identity and the plan.
- **Cause:** The Start had to precede the Stop by the full 1.1 s error of Acct-Delay-Time.
- **Fix:** A delayed request belongs to the stopped session unless its own session has provably started later.
- **Test:** `OvertakingStopTest.ShortSessionWithoutATimestampEnds` and `OvertakingStopTest.SessionOfUnderOneSecond*`.
- **Cost:** A delayed reconnect with the same ID, within 1.1 s of the stopped session's latest start, waits for an Interim-Update.
