# A stale Interim-Update that the successor's Stop overtook gave the identity back

- **Found by:** a rerun of the probes of an independent model-run test of the clients.
- **Symptom:** Bob replaced Alice, her client still reported her, and Bob stopped. In that order the address had no
  identity. If his Stop overtook her Interim-Update, the look-up named her.
- **Cause:** A Stop displaced only the sessions that were candidates on its arrival.
- **Fix:** A stopped session displaces each earlier one whose last report precedes the Stop, in any order of arrival.
- **Test:** `RequestOrderTest.StaleUpdateThatTheSuccessorsStopOvertookGivesNoIdentity`.
- **Rerun:** The probe gives no identity on real processes.
- **Cost:** None.
