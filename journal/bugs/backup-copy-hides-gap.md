# A backup of a growing event file hid a gap

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** With a backup of file 1 and the live file 2, the look-up named the previous holder, or nobody.
- **Cause:** Files with consecutive numbers were joined on the strength of `follows_gap` alone. The short copy
  agreed with its own coverage file.
- **Fix:** The merger joins two parts only if their positions or times overlap, or the earlier file has the
  `previous_bytes` that the later one's header now names. A truncated file counts only up to its last `nat_block`,
  because the store's events come first in a batch, and a line whose first fields are damaged is an error.
- **Test:** `PortLookupTest.BackupOfAGrowingFileDoesNotReachTheNextFile`,
  `FileThatIsCutWithinABatchDoesNotCoverThatBatch`, `DamagedLineIsAnError` and `PortLookupPropertyTest`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** One header field. In files of 2b51db1, a lease does not cross a file whose coverage file was deleted.
  Look-up speed was not measured.
