# A late request of the previous session ended a reconnect's flows

- **Found by:** an independent model-run test of 2c61136.
- **Symptom:** A client reused an ID. The previous session's late Stop or Interim-Update, with all three time attributes, ended the reconnect's flows and identity.
- **Cause:** An address recognized such a request only if it had seen the previous session.
- **Fix:** A request is the previous session's if both Event-Timestamp and Acct-Delay-Time date it before the session's Start.
- **Open:** Without Acct-Delay-Time it equals the session's own Stop after the clock was set back, so it still ends the session
  (`RequestOrderKnownIssueTest.OvertakenStopOfAnUnknownSession*`).
- **Test:** `AddressChangeTest.RequestFromBeforeAReconnectsStartEndsNoFlow`.
- **Cost:** None.
