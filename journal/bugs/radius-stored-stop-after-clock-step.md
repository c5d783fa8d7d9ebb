# A stored Stop ended a later session after a clock step

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** A Stop without an address was applied, the client's clock was set back by 60 s, and the user reconnected with
  the same ID on another address. The new session got no identity and no plan.
- **Cause:** 02cdec1 stores every such Stop, and it matched each request with a timestamp inside the stopped session.
- **Fix:** It spares a request that Acct-Delay-Time dates after it, and whose session starts over 2.1 s after the stopped one.
  Acct-Delay-Time alone cannot decide, since an unchanged repetition also has a later time.
- **Open:** If the Stop has no Acct-Session-Time, or the Start has no Acct-Delay-Time, the Start is still taken for a late one.
  `OvertakingStopKnownIssueTest.StopWithoutASessionTime*` shows the first case. No rule can name the user. A Stop with the timestamp 100,
  and 3 s later a Start with the timestamp 43, also come from one session of 57 s whose Start is repeated unchanged. Accepting that Start would
  name a person who has left, so the identity is unknown in both histories.
- **Test:** `OvertakingStopTest.ReconnectAfterTheClockWasSetBackKeepsItsIdentity`.
- **Cost:** An unchanged late Start whose timestamp is over 2.1 s after the start that its Stop gives counts as a reconnect.
