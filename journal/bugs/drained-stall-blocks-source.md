# A stall in a quiet partition blocked a source whose attempts were all answered

- **Found by:** an independent model-run test of 6789483, which extended the bug from subscribers to remote sources.
- **Symptom:** 150 requests waited for paused instances for longer than `window`. All were answered on delivery, and their source was blocked.
- **Cause:** A stamp reported only the delay of packets that were still in the cluster. No packet was stamped during the stall, and the
  first answer came after it had drained. That answer confirmed the block, and the expired targets could not be withdrawn.
- **Fix:** If an edge acknowledges its last outcome 2 s or more after the stamp, the partition's next packet reports a loss. With the default
  `attempt_timeout`, a packet stamped during that stall would have had the same effect. The pending report is replicated.
- **Rejected:** A longer delay in the next stamp would also extend the NAT's mappings and the limiter's credit. Withdrawing expired targets
  would not help an answer whose flow or mapping has expired too.
- **Test:** `IdleScanTest.AttemptsThatTimeOutInsideTheClusterAreNoScan`, `NewLeaderReportsTheDelayOfTheLastAttempts` and `ShortStallExcusesNoScan`.
- **Cost:** A real scan's timeouts during such a stall add no targets, even if `attempt_timeout` is longer than the stall.
