# A previous address keeps its identity and plan

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** The look-up names the user for an address that the session has left, in these cases:
  - The session returns to its first address with a Stop, during a listener's failover, or with reordered updates.
  - The update omits or adds Calling-Station-Id.
  - The new address is outside `subscriber_prefixes`.
  - The move is in the second of the previous address's last request.
- **Cause, from reading the code:** In that order: an address with a Start causes no search unless it is a new candidate; identity hashes
  are compared with `!=`; `admit_report` returns early; later updates do not search again.
  In general, no partition saw all requests of a session, so each address guessed when to search.
- **Fix:** Every report is followed by an `AddressClaim` to the `SessionDirectory` of the partition that the session's ID selects. That keeps
  each address's last event, and answers every claim with an `AddressChange` for each address that is not the latest. So neither the order of
  arrival nor a listener's crash matters. An open order withholds the identity, and ends no flow. The search of all partitions remains only to
  fill the directory, for restored and long silent sessions.
- **Rejected:** Searching in more cases. Each Interim-Update of a foreign address would then take a record in every partition, and every
  partition would have to store each search for a late Start.
- **What failed:** In a campaign of 2,400 histories, the first version left 7 more reconnects without an identity. They reuse an ID on another
  address, and equal a move until both Starts have arrived. The second Start now withdraws the change. If an undated request's delay makes it
  equal a punctual move, the reconnect is released, and has no identity until its next Interim-Update.
- **Open:** That last case, which `AddressChangeKnownIssueTest` shows.
- **Test:** `AddressChangeTest` and `AddressChangePropertyTest`.
- **Cost:** A request takes two consecutive commits, usually in two partitions, and is unanswered while either is down. Its effect on its own
  address needs only the first. Each address of a session has a row of 104 bytes in `session_directory`.
