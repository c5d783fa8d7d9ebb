# A previous address keeps its identity and plan (open)

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** The look-up names the user for an address that the session has left, in these cases:
  - The session returns to its first address with a Stop, during a listener's failover, or with reordered updates.
  - The update omits or adds Calling-Station-Id.
  - The new address is outside `subscriber_prefixes`.
  - The move is in the second of the previous address's last request.
- **Cause, from reading the code:** In that order: an address with a Start causes no search unless it is a new candidate; identity hashes
  are compared with `!=`; `admit_report` returns early; later updates do not search again.
- **Not fixed:** No fix has been attempted.
- **Expected-failure test:** `AddressChangeKnownIssueTest.UpdateThatOmitsAnAttributeReleasesThePreviousAddress` and
  `StopWithTheFirstAddressReleasesTheSecond`. The other cases have none.
