# A backlog made a remote source a scanner

- **Found by:** an independent model-run test of the core.
- **Symptom:** After an instance outage, a source below the threshold was blocked.
- **Cause:** The shard dated each outcome by its execution, so a backlog's failures shared one window.
- **Fix:** Operations carry their stamp time, which decides the windows of targets and answers.
- **Test:** `ScanBacklogTest`.
- **Rerun:** The original script was lost.
- **Cost:** 8 B per operation. Answered sources keep their rows for a second window. A scan that waited for a whole window
  was then missed.
- **Tried for that:** Keeping such a target for a window from its execution detects the scan, and blocks a source with
  90 failures per window (`NinetyFailuresPerWindowAreNoScanAfterALongBacklog`). Restarting the count whenever the
  stamps span a window avoids that, and still blocks a server whose 1,000 answers the shard has forgotten
  (`FailuresThatOutlastTheirAnswersAreNoScan`).
- **Second fix:** `BacklogEvidence` counts late rejections and unmapped ports in 32 slices of stamp time per window, so the order of the
  partitions' backlogs does not matter. It keeps each removed source's number of answers for an hour.
  That costs four appended shard tables, and one row for an hour per answered remote source.
- **Third fix:** An independent model-run test found a missed scan that straddled the start of an outage: its early targets had expired,
  and only late failures were in the slices. Now every failure is, timeouts too, and a late answer withdraws its target there. The partition
  excuses the timeouts that a fault has caused, as it does for a short backlog. That costs a second row per remote target, for up to an hour.
- **Fourth fix:** One source's answers that were forgotten after an hour ended the detection of all others in that backlog. The counts of
  250,000 sources now stay for another day, in one more appended table. A longer retention in the first table would add earlier hours' answers to
  a recent one, and so hide scans in short backlogs (`AnswersOfEarlierHoursExcuseNoScanInABacklog`). This was tested on a shard, not on real processes.
- **Remaining:** A backlog has no bound, and memory has. Once the answers of its time are forgotten, a scanner and a busy server have the
  same state, and the innocent source wins. `ScanBacklogKnownIssueTest` shows it.
- **Closed** by [progress records](../scan-progress.md), which replace the mechanisms and tests above.
