# A Start after `subscriber release` was ignored if the client's clock was slow

- **Found by:** an independent model-run test of the clients, as a lead.
- **Symptom:** A Start within 1.1 s after the release was answered, and set neither identity nor plan, although its
  Acct-Delay-Time was 0.
- **Cause:** Its Event-Timestamp was compared with the release's time, which is on the cluster's clock.
- **Fix:** If Acct-Delay-Time is 0 or contradicts the timestamp, the arrival minus the delay decides.
- **Open:** Without Acct-Delay-Time, a Start after the release from a clock that is N s slow has the bytes and the
  arrival time of one from before the release that is N s late. Accepting it would name the released person, so it is
  ignored for N s, if N is below 300. The next Interim-Update gives the identity.
- **Test:** `RequestOrderTest.DelayOrdersAStartAndAReleaseDespiteASlowClock` and
  `RequestOrderKnownIssueTest.StartFromASlowClockWithoutADelayFollowsARelease`.
- **Rerun:** The finder's probe has the identity and the plan on real processes.
- **Cost:** If a client repeats an unknown session's request without increasing its delay, it counts as following the
  release as soon as it arrives after it. Before, that took 1.1 s more.
