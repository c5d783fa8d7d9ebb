# A joined file lost or repeated its matches

- **Found:** An independent model-run test of 54d92a3 with curl. A resumed download passed a `drop` rule that needs a flowbit. The close of a
  second interrupted download raised a false alert. A rate rule counted one download twice. An inactive `drop` rule hid later alerts.
- **Cause:** The file kept only a list of rules and one enclosing dropped range, both set before flowbits were tested. Earlier matches were
  replayed only if the file had a match that its response lacked, and only for `pass` and `flowbits:set`.
- **Fix:** `FileMatches` records each match with the offsets that completed it, its flow, and the result of its tests. It takes effect
  again when those offsets are sent again. Any match of a joined part replays the earlier changes of flow variables, in the file's order.
- **On the way:** Recording a gap's last offset let a client complete the file with a shorter range, which a random search found.
  The record now has the first offset that the client lacks. ff3aa5e still dropped a passed file, because `pass` leaves the rest of its
  range unstored. That match now also applies beyond a gap (`APassRuleAppliesBeyondTheBytesThatItLeavesUninspected`).
- **Test:** `IdsFileRangeTest.ASignatureWithinOneRangeHasTheFlowbitOfAnEarlierRange`, `TheCloseOfAnInterruptedDownloadRepeatsNoAlert`,
  `ARateRuleCountsDownloadsWithDifferingBoundariesOnce`, `AnInactiveDropRuleHidesNoAlertOfALaterDownload`,
  `AJoinedFileKeepsEachChangeOfAFlowVariable` and `NoSequenceOfRangesFromMirrorsCompletesABlockedFile`.
- **Cost:** 48 bytes per match. A part that repeats a match makes the file match again from offset 0.
- **Saved state:** The rows of `partial_files` changed. Neither 2b51db1 nor 1c1e9b9 has that table.
