# An unchanged Start from before a release gives the identity back

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** A lost Start with Event-Timestamp was repeated after `subscriber release`, with an Acct-Delay-Time of 0. The
  address got its identity and plan.
- **Cause:** Acct-Delay-Time decides the order against a release, whose time is not on the client's clock.
- **Fix:** The request equals a punctual Start from [a slow clock](radius-slow-clock-after-release.md), so it gives no identity.
  It sets the plan, and a request that is dated after the release gives the identity.
- **Open:** Without Event-Timestamp, a Start from before the release that is repeated unchanged has the bytes and the arrival time of
  the next holder's punctual Start. Doubting both would leave each such holder without an identity.
  `RequestOrderKnownIssueTest.UndatedStartFromBeforeAReleaseGivesNoIdentity` shows it.
- **Test:** `RequestOrderTest.UnchangedStartFromBeforeAReleaseGivesNoIdentity`.
- **Cost:** If a client's clock is N s slow, and N is below 30, a session that starts within N s after a release has no identity until
  its next request. `DelayOrdersAStartAndAReleaseDespiteASlowClock` demanded that identity, and now names those cases.
