# One forged segment outside the window blocked a connection

- **Found:** An independent model-run test of the network functions.
- **Cause:** The segment was inspected with the real flow, so a drop rule blocked that.
- **Fix:** It is inspected with a temporary flow.
- **Test:** `IdsConnectionStartTest.ASegmentOutsideTheWindowBlocksNoFlow`. Its script passes on real
  processes.
- **Cost:** None.
