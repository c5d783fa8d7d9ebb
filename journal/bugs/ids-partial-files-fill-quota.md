# Abandoned downloads filled the quota of partial files

- **Found:** An independent model-run test of 54174ee. After 700 subscribers had cancelled a download from one server, signatures
  across ranges passed, and `limit_action = "drop"` dropped harmless ranges. It also dropped a file above the quota.
- **Cause:** d6a4cc0 evicted only the same subscriber's files, and applied `limit_action` to this additional state.
- **Fix:** A server's or the partition's account evicts its longest idle files, from seven to six eighths of its limit. A file's limit
  is counted and drops nothing.
- **Test:** `IdsFileRangeTest.AbandonedFilesOfOtherSubscribersHideNoLaterOneAndDropNothing` and `AFileAboveTheQuotaIsNotDropped`.
- **Cost:** Each such eviction scans the table. A file above the quota is inspected only response by response. A complete file with the
  content of a `drop` rule is still kept, even if a flowbit or a count has prevented the drop.
