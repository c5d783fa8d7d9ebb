# A repeated Stop ended the next session of its ID

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A user reconnected in the second of its Stop. The Stop's retransmission ended the new flows, plan and
  identity.
- **Cause:** Only the event's time told a previous session's report from the current one's.
- **Fix:** If a report may precede the session's first one, its Acct-Session-Time decides. A later report is exempt, so
  a client that miscounts that time can still stop its session.
  With a timestamp, an ended session also recognizes its Stop's Request Authenticator.
- **Open:** A Stop from the new Start's second, with a new Identifier and an Acct-Session-Time that is absent or below 2 s,
  ends the session. No fix is possible: if the new session lasts under a second and its Stop is delayed, that Stop has the
  same attributes and arrival time. Ignoring it would name a person who has left.
- **Test:** `RequestOrderTest.UnchangedStopWithoutASessionTime*`, `RequestOrderKnownIssueTest.RepeatedStopWithout*`,
  `RequestOrderTest.RepeatedStopDoesNotEndTheNextSessionWithItsId`,
  `IdentityPropertyTest.ReconnectsWithOneIdKeepTheirIdentityAndPlanUnderRepetitions`.
- **Rerun:** The script passes.
- **Cost:** None.
