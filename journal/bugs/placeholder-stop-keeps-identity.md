# A Stop with only an IPv6 prefix kept the IPv4 identity

- **Found by:** an independent model-run test of 57023be.
- **Symptom:** After a dual-stack session's Stop with its prefix, and with 0.0.0.0 or no IPv4 address, a look-up named the stopped user.
  With 0.0.0.0 that was a regression of 53fc8bf. The prefix `::` made a request dual-stack, so a stale Interim-Update took an address.
- **Cause:** Only a Stop without any address applied to the whole session. The directory compared only addresses of one IP version,
  and took two addresses of one Start for two sessions. `is_dual_stack` tested for attributes, and not for their values.
- **Fix:** The directory keeps a hash of each address's Start, and a Stop ends every address of its session that it omits. A Stop with only IPv6
  starts a search if the directory lacks the Start. A placeholder counts as absent in `is_dual_stack`, and in the client's address too.
- **Rejected:** Sending each Stop without IPv4 to every partition. All Stops of IPv6-only sessions would take a record in each.
- **What failed:** The first version withheld the identities of an undated reconnect to the same two addresses, since each address met the other's
  earlier Stop. A Stop that had an address now leaves that address to its own history.
- **Test:** `AddressChangeTest.StopWith*`, `AccountingRequestTest.Placeholder*`, and
  `LocalListenerTest.test_stop_with_only_a_prefix_ends_the_ipv4_identity` on real processes.
- **Cost:** Such a Stop takes a third commit, or a record in every partition if its Start is unknown. No row or message grew.
