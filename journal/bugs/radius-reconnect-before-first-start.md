# A reconnect with the same ID was taken for the previous session's Start

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** Without Event-Timestamp, a reconnect within 30 s of the previous session's start got no identity and no plan,
  if that session came from a save of 2b51db1 or if its Start arrived last.
- **Cause:** 99a1540 takes a Start for a stopped session's own if that session has no hash of a Start. An imported session
  never has one.
- **Fix:** The rule skips imported sessions.
- **Open:** If the first Start arrives last, the reconnect's Start equals an unchanged repetition on its arrival, and is ignored.
  The identity returns with an Interim-Update whose Acct-Session-Time exceeds the first session's by about 3 s. No rule can name
  the user. A Stop at 4 s, a Start with delay 0 at 7 s and one with delay 8 at 8 s also come from a single session: its client repeats
  the Start unchanged, gets no response, and fails over with an updated delay. The identity is unknown in both histories.
- **Test:** `ImportedSessionTest.StartWithoutATimestampAfterItsStopIsAReconnect` and
  `RequestOrderKnownIssueTest.ReconnectWithoutATimestampSurvives*`.
- **Cost:** None.
