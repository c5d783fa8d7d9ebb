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
- **Cost:** A source needs `failure_ratio` more failed targets for each excused attempt, for one `window`. A scanner that was active in a loss
  is blocked up to that much later, and a short scan by it can be missed. A sustained loss also hides the rejections of a mostly unanswered scan.
- **Remaining:** A lost answer is known only at its timeout. `threshold` rejections in the meantime still block a source without other answers
  (`ScanPendingLossKnownIssueTest`). Rejections block at once, and a gateway's failure takes 1 s to detect.
