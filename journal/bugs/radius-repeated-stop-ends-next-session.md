# A repeated Stop ended the next session of its ID

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A user reconnected in the second of its Stop. The Stop's retransmission ended the new flows, plan and
  identity.
- **Cause:** Only the event's time told a previous session's report from the current one's.
- **Fix:** If a report may precede the session's first one, its Acct-Session-Time decides. A later report is exempt, so
  a client that miscounts that time can still stop its session.
- **Test:** `RequestOrderTest.RepeatedStopDoesNotEndTheNextSessionWithItsId`,
  `IdentityPropertyTest.ReconnectsWithOneIdKeepTheirIdentityAndPlanUnderRepetitions`.
- **Rerun:** The script passes.
- **Cost:** None. A Stop from the new Start's second still ends the session if its Acct-Session-Time is absent or below
  2 s.
