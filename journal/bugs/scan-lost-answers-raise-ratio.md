# Lost answers did not count for the failure ratio

- **Found by:** an independent model-run test of 99a1447.
- **Symptom:** The cluster lost 40 answers of a subscriber. Its 110 later timeouts blocked it, which they would not have done beside those answers.
- **Cause:** A loss excused the timeouts of its attempts, and left the source without their answers.
- **Fix:** An excused timeout counts as an answer in the source's window. So do the targets that a late report of a loss discards, and a
  late answer while the partition reports a delay.
- **On the way:** A first attempt was dropped because six tests then missed a scan. In each, the scanner had also made the lost attempts.
  That is the same input as this bug's, so no detector satisfies both, and the innocent source wins. Those tests check when a loss ends, and
  now do so with a second subscriber.
- **Test:** `ScanLostAnswerTest`, and `ScanAnswerFaultTest`, which also shows that the next failure above the ratio blocks.
- **Rerun:** With a killed gateway on real processes, 122c68b blocks the subscriber and a scanner, and the fix only the scanner.
- **Regression:** An independent model-run test of a85d4b5 restarted an unused gateway during a scan of 1,000 ports. The 250 excused attempts offset
  all others, and the scan was never reported. Presumed answers now have their own table, and count only below twice `threshold` targets
  (`ScanPresumedAnswerTest`). Presuming none for a source without answers would bring back the original case.
- **Cost:** One appended table per partition and shard. A scanner that was active in a loss needs up to `threshold` more targets, and is missed if it ends before.
- **Remaining:** `ScanLostAnswerKnownIssueTest` has two cases. A source with twice `threshold` failures gains nothing from its lost answers, because a scanner has
  the same packets. And `threshold` rejections before the lost attempts' timeouts block at once, while a gateway's failure takes 1 s to detect.
- **Answers of subscribers:** An independent model-run test showed that stalled answers from another partition's subscribers stayed presumed, so the bound
  blocked their source. The round trip omits such delays; the answer's own delay now counts too (`ScanLateAnswerTest`, which failed before). No cost.
- **Closed** by [progress records](../scan-progress.md), which replace the mechanisms and tests above.
