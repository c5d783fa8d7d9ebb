# Two versions of a file were joined

- **Found:** An independent model-run test of 54174ee. A replaced, harmless file stayed blocked. An old version's tail also completed a
  new one, whose own tail then passed.
- **Cause:** Only overlapping bytes showed that a file had changed.
- **Fix:** Another `ETag` has the same effect. The bytes before the range stay, since a client may append to them.
- **Test:** `IdsFileRangeTest.AnotherEtagDiscardsTheLaterBytes`.
- **Cost:** Ranges in descending order with differing ETags [of one address](ids-mirror-etags-defeat-drop.md) are not joined: they are the same packets as a replaced file. Without
  ETags, both faults remain.
  `IdsFileRangeKnownIssueTest` shows them.
