# Files of 8ec9552 can hide a gap

- **Found by:** the design of coverage files; see `../port-lookup.md`.
- **Symptom:** Events that another collector took leave no trace in such a file, so the look-up can name a wrong
  holder.
- **Cause:** That format records no positions.
- **Fix:** In part. The events of all directories are now merged by sequence number, so another collector's
  directory fills the gap. If that directory is lost, no fix is possible: the remaining files can equal, byte for
  byte, those of a history without a gap.
- **Test:** `PortLookupTest.Format1DirectoryFillsTheGapOfAnother`.
- **Rerun:** There was no script.
- **Cost:** None.
