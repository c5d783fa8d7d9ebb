# A rate rule counts the download after a reordered one twice (open)

- **Found:** An independent model-run test of f62ed9d, with other range boundaries in the second download. With mirrors, it came with ff3aa5e.
- **Cause:** The first byte of the earlier gap repeats the match, and the next response has it by itself.
- **Tried:** Letting the repetition cancel one later match. Of 4,000 subscribers with three random downloads, those with an extra count fell from 135 to 35.
  It covers only ascending ranges, and was not merged: the cancellation stays pending after a download that does not use it, and would
  then hide the alert of a lone range with the whole signature.
- **Test:** `IdsFileRangeKnownIssueTest.ADownloadAfterAReorderedOneCountsOnce`.
