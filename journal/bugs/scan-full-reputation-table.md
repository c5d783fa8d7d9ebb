# A subscriber without a reputation row is blocked in an outage

**Found by** a model-run review of the scan detector's full tables.

**Symptom.** From reading: at `max_sources`, a subscriber's answers got no row in `reputations`. Its timeouts were then neither a sample of an outage nor excused by one of its public address.

**Cause.** This table did not record the hosts that it refused.

**Fix.** It records them in `UntrackedHosts`, and their timeouts are unknown for the row's lifetime of 5 minutes.

**Test.** `ScanUntrackedTest.TimeoutsOfASubscriberWhoseReputationGotNoRowAreUnknown`.

**Cost.** While that table is full, such subscribers' silent scans get only alerts.
