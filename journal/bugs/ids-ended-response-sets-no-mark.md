# A `200` that completes a file sets no mark

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** A range had the tail of a `drop` signature, and a `200` with its head ended early. No data was dropped, and a later range with the head passed too.

**Cause.** The `200` joined only at its end, and that path erased the complete file without marking it.

**Fix.** That path marks the file. If the file already has a range, a `200`'s bytes join as they arrive, so the completing segment is dropped.

**Test.** `IdsFileRangeTest.AWholeResponseThatCompletesASignatureIsDroppedAndMarksItsFile` and `AnEndedResponseThatCompletesASignatureMarksItsFile`.

**Cost.** One quota lookup for each inspected part of a `200`. While its subscriber has a file, each part also parses the head, as a range does.
