# Late requests of a moved or reconnected session left a stale name

- **Found by:** an independent model-run test of 57023be. A seeded model of two users on three addresses then separated the causes.
- **Symptom:** After every request had arrived, an address had the identity of a user who had left it, or a look-up named that user for the
  next holder's packets. The client omitted Event-Timestamp or Acct-Session-Time.

| Cause | Fix |
| --- | --- |
| A Stop without an address affected another address only if it provably followed that one's request | Every Stop withholds the identity if their order is open |
| An Interim-Update of a reconnect was merged into the row of the stopped session that had had the address | It gets its own row, also if the Stop arrives later. If it may be the stopped session's, it ends no flow |
| The address's history had the previous session's event, since both had the same Acct-Session-Time | A provably later change withholds the identity, whatever its start |
| A reconnect's undated Start counted as the late Start of the moved session, and gave the first address its identity back | That requires the first address to have been reported later |
| A move, or a Stop without any time, had no event if the next holder's Start had overtaken it | Both log `late_stop` |
| A reconnect's undated Stop counted as a repetition, if it overtook its Start or if that Start was late | Both withhold the identity |

- **Result:** In 60,000 histories with delays of up to 25 s, wrong final identities fell from 291 to 32. Wrong look-ups fell from 156 to 72
  of 1,130,985.
- **Open:** The remaining final identities all need a reused ID. Their requests fit two sessions: a Stop, a Start on another address and a Start on
  the Stop's come from a late first Start and a reconnect, in either assignment (`AddressChangeKnownIssueTest.UndatedReconnectLeavesNoName*`).
  A Stop without the IPv4 address or a session time ends only one of the sessions that it fits. The remaining look-ups that were read have
  [equally late requests](radius-undated-requests.md).
- **Test:** `AddressChangeTest.Reconnect*`, `.Undated*` and `.MoveThat*`, `RequestOrderTest.*Undated*Stop*`, `LateReportTest.StopWithoutAnyTime*`,
  and `LocalListenerTest.test_reconnect_that_moves*` on real processes.
- **Cost:** In those histories, addresses without an identity rose from 8,354 to 8,431, and undetermined look-ups by 0.3%.
