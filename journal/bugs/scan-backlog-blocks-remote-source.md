# A backlog made a remote source a scanner

- **Found by:** an independent model-run test of the core.
- **Symptom:** After an instance outage, a source below the threshold was blocked.
- **Cause:** The shard dated each outcome by its execution, so a backlog's failures shared one window.
- **Fix:** Operations carry their stamp time, which decides the windows of targets and answers.
- **Test:** `ScanBacklogTest`.
- **Rerun:** The original script was lost.
- **Cost:** 8 B per operation. Answered sources keep their rows for a second window. Failures that wait for a whole
  window add no targets.
