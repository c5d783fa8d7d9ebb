# The search for a session's previous address misses two cases

- **Found:** From reading the code of aea75ab.
- **Symptom:** The previous address keeps its identity and plan if the move is a session's first request after an upgrade from 2b51db1.
  So does a previous IPv6 prefix, if a restored or day-long silent session moves to one outside `subscriber_prefixes`.
- **Cause:** The directory has no row for such a session, so it needs the search of all partitions. That reads the index
  `session_candidates`, which a save of 2b51db1 lacks. A foreign IPv6 prefix started no search.
- **Fix:** The restore adds the imported sessions to the index. So a Stop without an address no longer scans all sessions for them.
  A foreign IPv6 prefix starts a search if `subscriber_prefixes` has an IPv6 prefix.
- **Test:** `NatMigrationTest.IndexesEachSessionWithoutAHistoryByItsId` and
  `AddressChangeTest.SearchFindsAForgottenSessionThatMovesToAForeignPrefix`.
- **Cost:** The NAT's `state_version` is 2. In a network with IPv6 subscribers, the first request with a foreign prefix of a session whose
  Start is unknown takes a record in every partition.
- **Second fix:** That save has whole seconds, so an undated move within 30 s of the last saved request had no proven order, and left an IPv6 prefix its
  identity. A longer Acct-Session-Time now suffices to withhold it (`ImportedSessionTest.UndatedMoveWithin30Seconds*`).
