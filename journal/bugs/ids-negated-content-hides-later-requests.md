# A negated content hid later messages

- **Found:** An independent model-run test of the network functions.
- **Cause:** A refutation moved the rule's cursors up to `match_span` ahead, across replies.
- **Fix:** The end of a message moves them back to that end.
- **Test:** `IdsMessageEndTest.ANegatedContentHidesNoLaterMessage`. Its script passes on real processes.
- **Cost:** None.
