# A blocked file arrived when its retry was resumed

- **Found:** An independent model-run test of f62ed9d: the tail, a dropped head, an interrupted `200` response, and the rest as a range.
- **Cause:** The match's record has only the first offset of the gap. The `200` response delivered that before it joined the file.
- **Fix:** After such a `drop` match, each later range is matched with the file again.
- **Test:** `IdsFileRangeTest.TheResumedRetryOfABlockedDownloadIsDropped`. With the fix for [open responses](ids-open-response-of-other-version.md),
  the missed drops in 4,500 random downloads fell from 66 to 0, and the missed alerts from 18 to 1.
- **Cost:** Each such range inspects the file's prefix once more.
