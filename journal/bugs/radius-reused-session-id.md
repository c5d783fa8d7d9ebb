# A reused Acct-Session-Id kept the previous person

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** After a client's restart, the look-up named the earlier user of the ID.
- **Cause:** The ID alone was a session's key.
- **Fix:** The identity is part of the key, and a provably later Start is a new session. Each address has a history of
  sessions, with bounds of the time at which each had it.
- **Test:** `RequestOrderTest.ReusedSessionIdNamesTheNewUser`. `IdentityPropertyTest` covers the whole order.
- **Rerun:** The script passes.
- **Cost:** Three more NAT tables: about 0.4 kB more per address, and 0.2 kB per further remembered session. A restored
  row becomes a history at its next change.
