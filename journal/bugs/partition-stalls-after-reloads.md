# A partition stalls for 30 s after reloads during cuts

**Open.** **Found by** simulator seed 341004560, one of about 40,000, at 29a96ef and f7050db. It was not shown on real processes.

- **Symptom:** After overlapping cuts, instance kills and many reloads, all nodes are up. The partition has stamped a reload, but commits nothing for
  about 30 s, and then continues. The seed ends before its state is verified.
- **Cause:** Unknown. The controller has published the description, a majority has the bundle, and its reload record waits for an outcome. The
  duration suggests a timeout of 30 s. No fix was tried.
- **Test:** `ReloadStallKnownIssueTest`.
