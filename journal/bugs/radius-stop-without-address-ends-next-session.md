# A Stop without an address ended the next session with its ID

- **Found by:** an independent model-run test of the RADIUS fixes at 946bd75.
- **Symptom:** A repeated Stop ended the user's next session on another address. A Stop that a Start followed at once
  ended that Start's session. Both were regressions of ee018c9.
- **Cause:** Acct-Session-Time counted only after an earlier session on the same address. The Stop changed nothing until
  its follow-up, which was stamped after the Start.
- **Fix:** Acct-Session-Time is compared with the session's Start. The Stop ends the session at its own stamp. Its
  follow-up only releases the address, if no later session has taken it.
- **Test:** `RequestOrderTest.RepeatedStopWithoutAnAddressSpares*` and
  `StopFollowUpTest.FollowUpSparesAStartThatArrivedAfterTheStop`.
- **Rerun:** The finder's script passes on real processes.
- **Cost:** 8 bytes per remembered session. The port blocks have a lease without an identity for one commit. A Stop
  without an address is ignored if it may precede the Start, and its Acct-Session-Time begins over about 2 s before that
  Start.
