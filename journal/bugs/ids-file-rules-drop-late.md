# A drop rule on a file's name or type delivered the file first

- **Found:** An independent model-run test of 54d92a3. curl got the whole file in 14 of 18 downloads without a Content-Length.
- **Cause:** `file.name`, `fileext` and `file.magic` were matched only at the body's end.
- **Fix:** The name is matched at the first decoded byte, and the type at 1 KiB. A rule whose flowbit test fails is tried again with each
  later segment, so a flowbit that the body sets still counts.
- **Test:** `IdsFileKeywordDropTest.TheSegmentThatDecidesARuleIsDropped`.
- **Cost:** libmagic runs again for a rule that also waits for later bytes. A `pass` match later in the body no longer cancels such a drop.
- **Remaining:** The type of a file below 1 KiB, `filesize`, and the files of a multipart upload are still decided at the end, as documented.
