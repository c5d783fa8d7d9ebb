# A new holder was ignored because of its start time

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** After the client's clock went back, or an address moved to an older dual-stack session, the previous
  person stayed.
- **Cause:** Holders were ordered by their sessions' starts, on one clock.
- **Fix:** They are ordered by when they reported the address. An order that the listener's clock contradicts is
  unknown. Using start times to break ties was tried, and the property test showed wrong names.
- **Test:** `RequestOrderTest.ClockThatWasSetBackNeverLeavesThePreviousUser`,
  `RequestOrderTest.DelayRevealsASmallStepOfTheClock`, `RequestOrderTest.AddressMovesToAnOlderSession`.
- **Rerun:** Both scripts pass.
- **Cost:** An unknown session's Start that is over 300 s late, without Acct-Delay-Time, now ends the holder's flows.
