# A `pass` match covered a later version, and not a resumed `200` response

- **Found:** An independent model-run test of f62ed9d. The first came with that commit.
- **Cause:** The record of the match outlived a change of the ETag. A `200` response was stored at its close, which a passed flow does not parse.
- **Fix:** A replaced ETag erases the record. A `200` response with an ETag joins its file at the match.
- **Open:** Without an ETag, the resumed range is dropped. A range of a new version that has no `pass` match has the same packets, and must be
  (`IdsFileRangeKnownIssueTest.AResumedResponseWithoutAnEtagKeepsItsPassMatch`).
- **Test:** `IdsFileRangeTest.APassMatchAppliesOnlyToTheRangesOfItsVersion`.
- **Cost:** Such a response is stored for 20 minutes. As after a `206` response, its match then covers ranges from other addresses,
  whose ETags are not compared.
