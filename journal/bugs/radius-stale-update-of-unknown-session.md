# A stale Interim-Update of an unknown session took the address

- **Found by:** an independent model-run test of the clients, as a lead.
- **Symptom:** Bob's Start was followed by an Interim-Update of Alice's older session, whose Start had never arrived. Bob
  lost his flows and his plan, and the look-up named Alice. With her Start, the same requests gave no identity.
- **Cause:** A session's first report counted as the time at which it got the address. That is true only of a
  dual-stack session.
- **Fix:** A single-stack session has had its address since its start, which Acct-Session-Time gives. So its order is the
  same with and without its Start: the identity is unknown, and the holder keeps its flows and plan. The rule does not
  apply while the client's clock may have been set back, where it would leave the previous user.
- **Second fix:** The address's partition receives "Start of A, then Interim-Update of an older dual-stack B" both if B is stale, and if B has got
  A's address. It now withholds B's identity. The directory gives it back within the same request if it has B's Start without that address, which keeps the fix of
  [the second case](radius-start-time-order.md). Otherwise B's next request does, unless the holder's has disputed it.
- **Open:** A stale dual-stack session still ends the holder's flows, and is named after a second update if the holder sends none in between. An Interim-Update without
  Acct-Session-Time equals one of a newer session whose Start was lost, which must be named (`RequestOrderKnownIssueTest.StaleUpdateWithout*`).
- **Test:** `IdentityPropertyTest.StaleSessionNeverGetsTheIdentityOrEndsTheHoldersState`,
  `RequestOrderTest.UpdateOfAnUnknownOlderSession*`, `RequestOrderTest.StartThatAStaleUpdateOvertook*` and
  `RequestOrderTest.StaleUpdateOfAnUnknownDualStackSession*`.
- **Rerun:** The finder's probe keeps the mapping and the plan on real processes.
- **Cost:** One byte per report. If an address does move to an older session whose requests have one address family, it
  has no identity until the previous holder's Stop and its own next Interim-Update. The dual-stack sessions of
  `AddressMovesToAnOlderSession` and of the first property test now send their IPv6 prefix, and a Start with only that.
