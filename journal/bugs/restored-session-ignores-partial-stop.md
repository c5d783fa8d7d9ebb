# A restored session kept an address that its Stop omitted (fixed in part)

- **Found by:** an independent model-run test of a021cead.
- **Symptom:** A dual-stack session was saved by 122c68b and restored. After its Stop with only the IPv6 prefix, a look-up for a later IPv4 packet
  named its user, and the address kept its plan. State of 2b51db1 was not affected.
- **Cause:** The [fix for such Stops](placeholder-stop-keeps-identity.md) compares a hash of each address's Start. The saved directory rows have none,
  so they counted as different sessions.
- **Fix:** At the next request with their session ID, such rows get a hash of their last request's arrival time. It is equal for the addresses of one datagram.
- **Rejected by analysis:** Comparing the times of the Starts. Event-Timestamp has whole seconds, so a Stop would end another session with its ID.
- **Open:** An address that the last request before the save omitted still counts as another session's
  (`RestoredDirectoryKnownIssueTest.StopEndsAnAddressThatTheLastSavedUpdateOmitted`).
- **Test:** `RestoredDirectoryTest`. The finder's case passes on real processes.
- **Cost:** One write for each such row. No format changed.
