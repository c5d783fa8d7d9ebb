# A late Start took the address from a restored session

- **Found by:** an independent model-run test of the RADIUS fixes at 946bd75.
- **Symptom:** After an upgrade from 2b51db1, a Start whose Acct-Delay-Time dated it before the holder ended the
  holder's flows, plan and identity. Another user's Start with the ID of a name with U+FFFD inherited its flows.
- **Cause:** A restored session has no listener time, so each delay looked like a clock that was set back. A name with
  U+FFFD matched every name.
- **Fix:** A delay above 0 is compared with the session's own time. Such a name matches only one with the same ASCII
  prefix and bytes that are not UTF-8.
- **Test:** `ImportedSessionTest.StartWhoseDelayDatesItBeforeTheSessionIsLate` and
  `ImportedSessionTest.IdentityWithAReplacementCharacterMatchesNoOtherUser`.
- **Rerun:** The finder's script passes on real processes.
- **Cost:** If a client's clock was ahead at the save and is then set back, a delayed Start can count as late. That
  session's next request without a delay disputes the identity.
