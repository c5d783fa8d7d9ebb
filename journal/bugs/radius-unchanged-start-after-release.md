# An unchanged Start from before a release gives the identity back

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** A lost Start with Event-Timestamp was repeated after `subscriber release`, with an Acct-Delay-Time of 0. The
  address got its identity and plan.
- **Cause:** Acct-Delay-Time decides the order against a release, whose time is not on the client's clock.
- **Fix:** The request equals a punctual Start from [a slow clock](radius-slow-clock-after-release.md), so it gives no identity.
  It sets the plan, and a request that is dated after the release gives the identity.
  The same holds for an undated request within 30 s after the release. At first a known Start with a new Identifier was exempt, as a reconnect.
  It equals a repetition to another listener, so it no longer is, and `ReconnectWithTheSameIdAfterARelease*` expects the identity with the next update.
- **Open:** After the session's own Stop, such a Start equals every ordinary reconnect of a client without timestamps, so it is named
  (`RequestOrderKnownIssueTest.UndatedStartWithANewIdentifier*`).
- **Open:** The plan. The repeated Start has the bytes and the arrival time of the next holder's punctual Start, which must set it.
  `RequestOrderKnownIssueTest.UndatedStartFromBeforeAReleaseGivesNoPlan` shows it.
- **Test:** `RequestOrderTest.UnchangedStartFromBeforeAReleaseGivesNoIdentity` and `UndatedStartFromBeforeAReleaseGivesNoIdentity`.
- **Cost:** If a client's clock is N s slow, and N is below 30, a session that starts within N s after a release has no identity until
  its next request. `DelayOrdersAStartAndAReleaseDespiteASlowClock` demanded that identity, and now names those cases.
  Its earlier expectation cannot return. With a release at 0.1 s, its Start has the timestamp -3 s and arrives at 0.2 s. So does the unchanged
  repetition of the released person's Start from a correct clock. No other request proves a slow clock, since it may be equally late.
  A session of a client without timestamps that starts within 30 s after a release has no identity until a request after those 30 s.
