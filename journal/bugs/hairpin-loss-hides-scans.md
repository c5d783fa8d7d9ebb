# Packets to a stalled partition hid the scans of a healthy one

- **Found by:** a review of the cost of [the report of lost packets between subscribers](hairpin-stall-blocks-subscriber.md).
- **Symptom:** While any subscriber exchanged packets with a stalled partition, no timeout in its own partition counted toward a scan.
- **Cause:** A stamp had one loss flag, which excused every pending attempt.
- **Fix:** A report and a stamp carry an `EdgeLoss`, which can be limited to packets between subscribers. Such a loss excuses only
  the timeouts of the sources in the new table `hairpin_sources`: those with a recent or a lost attempt to a subscriber.
- **On the way:** 99a1447 excused only the attempts to subscribers. An independent model-run test showed that their missing answers raise
  the failure ratio of the source's other attempts (`ScanLostAnswerTest`).
  [scan-lost-answers-raise-ratio.md](scan-lost-answers-raise-ratio.md) covers the attempts after the last report of a loss.
- **Test:** `EdgeCrashTest.OverdueHairpinPacketsOfOtherSubscribersExcuseNoScan` and `ScanHairpinLossTest`.
  `LossThatAnotherEdgeReportsToAnIdlePartitionBlocksNobody` expected such a loss to excuse attempts to a remote host, which is this bug.
  Its attempts now go to a subscriber, and `ScanOfAnotherSubscriberIsDetected` shows that they are a scan without the report.
- **Cost:** One more bit of the stamp time during a loss, and a third value in two fields of protocol 4. Speed not measured.
