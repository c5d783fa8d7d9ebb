# A Stop without an address was ignored although its Start followed within seconds

- **Found by:** an independent model-run test of ab57d47.
- **Symptom:** In nine cases the identity, a plan or the mappings stayed, and in none if the Stop had its address. An
  unchanged Start even took the address from the next holder, which was a regression against 2b51db1.
- **Cause:** The stored Stop was treated like an Accounting-On, which releases nothing and has other rules of order. It was
  stored under its ID alone, and only if no session of the partition had that ID.
- **Fix:** Every such Stop is stored, under its ID and its Request Authenticator. When an earlier report of its session
  arrives, the Stop is first added to that address's history, as if it had the address. If that releases the address, the
  report's follow-up does so. The report itself cannot, since the rate limiter would then set its plan. The first version
  logged no `late_stop` for a displaced session, and a campaign with killed listeners found a wrong look-up.
- **Open:** Without Event-Timestamp, an unchanged Start that follows such a Stop equals a reconnect with the same ID on
  another address. So does a Start within a second of the Stop of a session of under 2 s.
  If no Stop has arrived, an unchanged late Start with a timestamp equals a new session after the clock was set back, and ends
  the holder's flows. `RequestOrderKnownIssueTest.UnchangedStart*` show the first and the last.
- **Test:** `OvertakingStopTest` and `OvertakingStopPropertyTest`.
- **Rerun:** The finder's script passes on real processes.
- **Cost:** A row has 8 bytes more, and a second commit follows the late Start. Saves of unreleased builds since ab57d47 have
  another format of `session_early_stops`.
