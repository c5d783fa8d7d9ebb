# A joined file repeated the match of a drop rule, without its context

- **Found:** An independent model-run test of 54174ee. Two downloads exceeded `count 3`, and a file with a `pass` match was dropped.
  `curl -C -` completed a blocked download if the rule needed the status 200 or a flowbit.
- **Cause:** The file is matched again from offset 0. That kept the matches of `drop` rules, removed all others, and used the latest
  response's head.
- **Fix:** A rate rule counts once until its bytes are sent again. Earlier `pass` and `flowbits:set` matches are applied again,
  silently, with each new match. The file keeps the head of offset 0.
- **Test:** `IdsFileRangeTest.ARateRuleCountsEachDownloadOnce`, `APassRuleInAnEarlierRangeCancelsTheFilesDrop` and
  `AResumedDownloadKeepsItsStatusAndFlowbits`.
- **Cost:** One head per file. The fix was [incomplete](ids-file-matches-lack-offsets.md).
