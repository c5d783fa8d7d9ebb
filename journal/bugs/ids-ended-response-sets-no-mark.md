# A `200` that completes a file sets no mark

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** A range had the tail of a `drop` signature, and a `200` with its head ended early. No data was dropped, and a later range with the head passed too.

**Cause.** The `200` joined only at its end, and that path erased the complete file without marking it.

**Fix.** That path marks the file, and a `200` joins as it arrives if its file has a range. The parser's state keeps the file's hash, so a segment of any other `200` costs two lookups and no step.
The mark also drops `200` responses, unless the client has had no range. A rule that matches in the joined file is decided in the completing response, which would otherwise alert again on its own bytes.

A first version of the join was undone. It parsed the head at each segment while the subscriber had any file, so a long head exhausted the steps and hid an ordinary signature. A second `200` also delivered the dropped bytes.

**Test.** In `IdsFileRangeTest`: `AWholeResponseThatCompletesASignatureIsDropped`, `AResponseThatCompletesAFileAndContinuesAlertsOnce`, `AnotherFileCostsAWholeResponseNoSteps`,
and `NoMixOfWholeAndPartialResponsesDeliversABlockedFile`, which interleaves five kinds of response at random.

**Cost.** 28 bytes in the parser state of an open `200`. After a blocked range, a new version with the same length and ETag is dropped as long as the mark lasts.
