# A resumed download passed a `drop` rule that its first response had not decided

- **Found:** An independent model-run test, with `filemagic` and a download that was restored from 2b51db1. That release decides the type
  at a body's end. A rule that a reload adds during the download has the same effect.
- **Cause:** The joined file took every match in its first response's bytes for one that the response had had by itself.
- **Fix:** A response records each of its drop matches in the file. So a drop match without a record was missed, and drops the range that resumes it.
- **Excluded:** Files with bytes of two versions, whose records may have been erased, and rules that test flow variables, whose test may have failed.
  Both could drop a harmless range. Bytes that were joined before the reload are not matched again, as in any other body.
- **Test:** `IdsFileRangeTest.AResumedDownloadIsDroppedIfItsRuleWasAddedAfterTheMatchingBytes`, and
  `ARangeOfAHarmlessVersionIsNotDroppedForTheBlockedBytesBeforeIt` for false drops. The restore was rerun on real processes.
- **Cost:** None.
