# A lost Start that was repeated after its Stop still named the previous user

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** Without Event-Timestamp, Alice's unchanged Start followed her Stop and Bob's Start. The look-up named her for
  his packets if her Stop had no Acct-Session-Time, or if the Start was 28 to 30 s late.
- **Cause:** 99a1540 compared the session's earliest possible start with the 30 s limit. That bound is 2.1 s early, and is 0
  without Acct-Session-Time.
- **Fix:** The latest possible start counts. Without Acct-Session-Time that is the Stop.
- **Test:** `RequestOrderTest.UnchangedStartAfterAStopWithoutASessionTime*` and `UnchangedStartJustUnder30Seconds*`.
- **Cost:** If such a Stop is a session's only request, a reconnect with its ID and address within 30 s has no identity and no
  plan until an Interim-Update.
