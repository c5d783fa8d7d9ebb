# A body beyond its length hid the next response

- **Found:** An independent model-run test of the network functions.
- **Cause:** The surplus bytes were collected as the start of the next head, which was then malformed.
- **Fix:** Up to 1 KiB before a status line is skipped, wherever the segments end.
- **Test:** `IdsUnusualMessageTest.BytesBeforeAStatusLineAreSkipped`. Its script passes on real processes.
- **Cost:** None.
