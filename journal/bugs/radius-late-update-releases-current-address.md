# A late Interim-Update releases the session's current address (open)

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** A session moves from A to B and back. B's update is 3 s late, and arrives up to 3 ms before A's. In 34 and 40 of 100
  sessions, A lost its identity and plan, and B kept them past the Stop. c30003e introduced it.
- **Cause, from reading the code:** One record checks `is_previous_address`, and its follow-up is an unconditional Stop.
  A's update is stamped between the two.
- **Not fixed:** No fix has been attempted.
- **Expected-failure test:** `AddressChangeKnownIssueTest.FollowUpOfALateUpdateSparesTheCurrentAddress`. It builds the follow-up itself.
