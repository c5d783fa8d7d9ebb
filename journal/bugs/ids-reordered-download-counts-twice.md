# A rate rule counts the download after a reordered one twice (open)

- **Found:** An independent model-run test of f62ed9d, with other range boundaries in the second download. With mirrors, it came with ff3aa5e.
- **Cause:** The first byte of the earlier gap repeats the match, and the next response has it by itself.
- **Left to try:** Letting the repetition cancel one later match. That would cover only ascending ranges.
- **Test:** `IdsFileRangeKnownIssueTest.ADownloadAfterAReorderedOneCountsOnce`.
