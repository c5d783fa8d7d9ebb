# A late Interim-Update releases the session's current address

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** A session moves from A to B and back. B's update is 3 s late, and arrives up to 3 ms before A's. In 34 and 40 of 100
  sessions, A lost its identity and plan, and B kept them past the Stop. c30003e introduced it.
- **Cause, from reading the code:** One record checks `is_previous_address`, and its follow-up is an unconditional Stop.
  A's update is stamped between the two.
- **Fix:** [One partition orders a session's addresses](radius-previous-address-keeps-identity.md). Its follow-up is an `AddressChange`
  with the other request's times, which the address's partition compares with its own last report in the record that applies it.
- **Test:** `AddressChangeTest.FollowUpOfALateUpdateSparesTheCurrentAddress`.
- **Cost:** That of the directory.
