# An unchanged Start from before a release gives the identity back

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** A lost Start with Event-Timestamp was repeated after `subscriber release`, with an Acct-Delay-Time of 0. The
  address got its identity and plan.
- **Cause:** Acct-Delay-Time decides the order against a release, whose time is not on the client's clock.
- **Open:** The request equals a punctual Start from [a slow clock](radius-slow-clock-after-release.md), so no rule decides both.
- **Test:** `RequestOrderKnownIssueTest.UnchangedStartFromBeforeAReleaseGivesNoIdentity`.
