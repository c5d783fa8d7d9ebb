# An IPv4 outage blocks subscribers behind NAT64

**Found by** an independent model-run test of the NAT, the limiter and the scan detector.

**Symptom.** Ten of ten peer-to-peer clients were blocked while IPv6 worked.

**Cause.** The estimators took the IP version from the subscriber, so native answers hid the outage of the translated flows.

**Fix.** The version is that of the target. Reputations and services are separate for NAT64, and only IPv4 flows feed the estimator of a public address.

**Test.** `ScanNat64OutageTest`, for an outage of either version.

**Cost.** A second row of reputation for a subscriber that uses both versions.
