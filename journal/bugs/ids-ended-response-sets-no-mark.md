# A `200` that completes a file sets no mark

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** A range had the tail of a `drop` signature, and a `200` with its head ended early. No data was dropped, and a later range with the head passed too.

**Cause.** The `200` joined only at its end, and that path erased the complete file without marking it.

**Fix.** That path marks the file. The `200`'s own bytes still pass, with an alert at its end; that is open.

Joining a `200`'s bytes as they arrive, if its file has a range, was built and undone. While the subscriber had any file, each segment of every `200` paid for its whole head, so a long head exhausted the steps and hid
an ordinary signature. A second `200` also delivered the dropped bytes. A fix needs the file's hash in `BodyState`, and the mark must apply to `200` responses.

**Test.** `IdsFileRangeTest.AnEndedResponseThatCompletesASignatureMarksItsFile` and `AnotherFileCostsAWholeResponseNoSteps`. `IdsFileRangeKnownIssueTest` is an expected failure.

**Cost.** None.
