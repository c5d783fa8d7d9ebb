# A session that changed its address kept the first one's identity

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Alice moved to another address, and stopped with that one. The first address kept her identity and plan until its next Start.
- **Cause:** A request with an address went only to that address's partition.
- **Fix:** If a session appears on an IPv4 address without a Start, the listener repeats the report to every partition as
  `kPreviousAddress`. A partition that has provably earlier reports of that session requests a Stop for their address.
  That missed reordered requests, IPv6 prefixes and foreign addresses, so [a directory](radius-previous-address-keeps-identity.md) replaced it.
- **Test:** `AddressChangeTest`, and `LocalListenerTest.test_session_that_moves_between_partitions_keeps_only_its_last_address`.
- **Cost:** The first request of a session without a Start, and its Stop, each take a record in every partition, and their responses
  wait for all. A follow-up grows by one byte.
