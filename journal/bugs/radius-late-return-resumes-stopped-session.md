# A late return to an address resumes a stopped session

- **Found:** An independent model-run test of d2e54d8.
- **Symptom:** A session without Event-Timestamp moves from A to B, returns and stops. If the Stop overtakes the return, A keeps the identity.
- **Cause:** Since aea75ab, the move stops A's entry. The real Stop then counted as a repetition, and did not advance the entry's end.
- **Fix:** The first Stop after a move advances it.
- **Test:** `AddressChangeTest.UndatedReturnThatItsStopOvertookGivesNoIdentity`.
- **Cost:** None.
