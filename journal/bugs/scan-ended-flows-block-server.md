# Datagrams of ended, moved or forgotten UDP flows block their server

**Found by** an independent model-run test of the NAT, the limiter and the scan detector.

**Symptom.** A server was blocked for datagrams to unmapped ports in three cases: it had started the flows, a drain had moved them, or they were newer than a restored backup.

**Cause.** The detector knew a flow's public side only if the subscriber had started it, refreshed that every 75 s, and took a restored table for complete.

**Fix.** One rule: every public side that a UDP flow has had is recorded when it first appears, and where records may be missing, a datagram is no evidence for `udp_timeout`.
An answered flow's row has a hash of its public side. A backup's restore and every recovery count as a new start.

**Test.** `ScanEndedFlowTest`, `ScanRecoveryTest` and `ScanOutdatedStateTest`.

**Cost.** A row of 32 B per translated UDP flow that a remote host starts. After any recovery, UDP scans count only by rejections for `udp_timeout`.
