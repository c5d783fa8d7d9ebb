# A Stop of another address releases the current one (open)

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** After an Interim-Update of A and a Start of B with the same session ID, the Stop of A releases B. c30003e introduced it.
- **Cause, from reading the code:** `may_follow_address_change` holds for every Stop without a known Start, even if its address is the older one.
- **Not fixed:** No fix has been attempted.
- **Expected-failure test:** `AddressChangeKnownIssueTest.StopOfAnOlderSessionWithTheSameIdSparesTheCurrentAddress`.
