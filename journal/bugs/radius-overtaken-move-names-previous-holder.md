# A look-up names a session after an overtaken address change

- **Found:** An independent model-run test of d2e54d8.
- **Symptom:** A session moves from A to B, and a later request of B overtakes the move. Look-ups of A named its user until that request.
- **Cause:** The directory sent only B's last event to A, and a stopped session ignored any change.
- **Fix:** The directory sends an overtaken event too. If that precedes the session's end on A, it gives a `late_stop` event.
- **Test:** `AddressChangeTest.OnlyAnOvertakenMoveDatesTheEndOfThePreviousAddressAgain`.
- **Cost:** An overtaken request takes one more record for each previous address. In a campaign of 1,885 look-ups with late requests,
  those without a proven result rose from 421 to 441.
