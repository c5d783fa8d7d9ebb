# `filemagic` alerts twice for a resumed response of under 1 KiB (fixed in part)

- **Found:** A random search of an independent model-run test of f62ed9d: 174 of 4,500 downloads.
- **Cause:** The close decides the type of the response by itself. The joined file has its type only at 1 KiB, and had no record of that match
  if the client's FIN had already joined the bytes.
- **Fix:** The matches at a response's end are recorded for its last byte, unless a later response has joined the file.
- **Regression,** found by an independent model-run test: a `pass` or flowbit match that held only for the truncated body, such as `filesize:<1000`,
  then applied to the whole file. If the server closed first, it always had. Their records are now replayed only once the file has had the match
  (`APassMatchAtTheEndOfATruncatedResponsePassesNoRange`). Not recording them at all made a rule with a flowbit alert twice
  (`TheFileTypeOfATruncatedResponseAlertsOnceAndSetsItsFlowbit`).
- **Open:** After the client's RST, the response ends only at its flow's expiry. The file has usually matched and been erased by then.
  Deciding the type at the RST was rejected by analysis: the RST may be lost behind the detector, and the type of 1 KiB may differ.
- **Test:** `IdsFileRangeTest.AResumedShortResponseMatchesItsFileTypeOnce`, and the expected failure
  `IdsFileRangeKnownIssueTest.AShortResponseThatItsClientResetsMatchesItsFileTypeOnce`.
- **Cost:** None.
