# An undated reconnect that moves at once has no identity

**Open.** **Found by** an independent model-run test of a021cead. No fix was tried.

- **Symptom:** A client reuses a session ID and omits Event-Timestamp. A session of 3 s stops, and its reconnect moves to another address 4 s after
  its Start. Neither address has an identity, and the first keeps the plan. An Interim-Update 40 s after the Stop repairs both. No wrong user is named.
- **Regression** if the Stop has no address: 122c68b named the new address. By reading, it comes from the
  [fix of stale names](radius-late-move-leaves-stale-name.md), which stays because those were wrong names.
- **Cause:** By reading: the new address's row has no Start, and its possible start overlaps the stopped session's. `may_be_late` then holds,
  although its Acct-Session-Time exceeds the Stop's. `has_earlier_start` covers only the opposite order.
- **Test:** `AddressChangeKnownIssueTest.UndatedReconnectThatMovesSoonAfterAStopHasTheIdentity`.
