# Four kinds of range did not reach their file or its alert

- **Found:** An independent model-run test of 54174ee. Pipelined ranges, 13 of 100 `deflate` files, and a reset response that completed
  a file had no alert. `multipart/byteranges` was a known issue.
- **Cause:** A long request list lost its URLs. A range ended where its own decoding failed. The matches at a close were not applied.
  Multipart bodies were not split.
- **Fix:** The list keeps a hash of a GET's URL. A range continues for its file after its own text has ended. The matches are applied,
  and each part is a range.
- **Test:** `IdsFileRangeTest.TheRangesOfManyPipelinedRequestsAreJoined`, `ARangeThatIsMalformedByItselfJoinsItsEncodedFile`,
  `AResetResponseThatCompletesAFileAlerts` and `ThePartsOfAMultipartResponseAreJoined`.
- **Cost:** The request list takes up to 22 KiB instead of 16.
