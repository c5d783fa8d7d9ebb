# A backlog made a remote source a scanner

- **Found by:** an independent model-run test of the core.
- **Symptom:** After an instance outage, a source below the threshold was blocked.
- **Cause:** The shard dated each outcome by its execution, so a backlog's failures shared one window.
- **Fix:** Operations carry their stamp time, which decides the windows of targets and answers.
- **Test:** `ScanBacklogTest`.
- **Rerun:** The original script was lost.
- **Cost:** 8 B per operation. Answered sources keep their rows for a second window. Failures that wait for a whole
  window add no targets (`ScanBacklogKnownIssueTest`).
- **Tried for that:** Keeping such a target for a window from its execution detects the scan, and blocks a source with
  90 failures per window (`NinetyFailuresPerWindowAreNoScanAfterALongBacklog`). Restarting the count whenever the
  stamps span a window avoids that, and still blocks a server whose 1,000 answers the shard has forgotten
  (`FailuresThatOutlastTheirAnswersAreNoScan`). A backlog has no bound, so the shard would have to keep evidence of
  answers for ever. Until it does, the innocent source wins. A scan that continues is detected.
