# A reconnect with the same Acct-Session-Id was ignored

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With only Acct-Delay-Time, a Start 5 s after the same user's Stop was answered, and set neither identity
  nor plan.
- **Cause:** Some clients repeat a request without increasing its delay, so a known session's Start counted as a
  repetition for 30 s.
- **Fix:** Such a client repeats the same datagram. A Start with another Request Authenticator that its delay dates
  after the session's end is a new session. It could still be a repetition to another listener, so against a recent
  successor it only disputes the identity.
- **Test:** `RequestOrderTest.ReconnectWithTheSameIdAndOnlyADelayIsANewSession`,
  `RequestOrderTest.StartThatMayBeARepetitionDisputesTheIdentityAndKeepsTheFlows`.
- **Rerun:** The script passes.
- **Cost:** 8 B per remembered session.
