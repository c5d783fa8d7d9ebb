# A stall of the store nodes blocked a subscriber

- **Found by:** an independent model-run test of the functions.
- **Symptom:** 120 answers waited at the edge for 4 s, and their subscriber was reported and lost a SYN.
- **Cause:** Timers ran before the first packet that reported the wait. Stamping the edges' waits alone did not help.
- **Fix:** A provisional block starts only when the partition's last packet, less its delay, is later than the grace
  period. A loss that is reported until then cancels it. Ticks cannot carry the delay, because the verifier sees none.
  A first version waited for at most ten timeouts, so a longer stall still blocked. No bound can be right: until its
  next packet, an idle partition and a stalled one have the same records. A delay of `attempt_timeout` counts
  as a loss, because its answers may withdraw nothing. With a bound of 60 s, a second test found a block after 20 s,
  when the NAT's DNS mappings had expired. It also found a waiting event that outlived its address's release.
- **Test:** `ScanWithdrawalTest.StallWithoutStampsBlocksNobody`, `ScanWithdrawalTest.StallOfAnyLengthReportsNobody`,
  `StallThatOutlastsTheNatsMappingsReportsNobody`, `ReleaseDiscardsAnEventThatWaitsInAnIdlePartition`, and
  the traffic models `StoreStall` and `LongStoreStall`.
- **Rerun:** The script passes.
- **Cost:** With a live clock, a scan is reported only after its partition's next packet. Six traffic models end with
  a burst into an idle partition, and need one more packet (`IdleScanKnownIssueTest`). The others must pass without it.
  [idle-partition-hides-scan.md](idle-partition-hides-scan.md) describes a failed fix.
- **Closed** by [progress records](../scan-progress.md), which replace the mechanisms and tests above.
