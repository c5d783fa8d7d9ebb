# The early Stop of a session of under 2 s was ignored

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** Without Event-Timestamp, a Stop without an address overtook its Start. The user kept the identity and the plan.
- **Cause:** The Start had to precede the Stop by the full 1.1 s error of Acct-Delay-Time.
- **Fix:** A Stop with an Acct-Delay-Time of 0 ends a session whose delayed request is dated before the Stop's arrival, if their
  session times agree.
- **Open:** Acct-Delay-Time has whole seconds, so it can date the Start of a session of under 1 s after the Stop. That Start
  equals a reconnect. A delayed Stop still needs the full 1.1 s.
- **Test:** `OvertakingStopTest.ShortSessionWithoutATimestampEnds` and `OvertakingStopKnownIssueTest.SessionOfUnderOneSecond*`.
- **Cost:** None.
