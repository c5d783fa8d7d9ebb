# Text after a gzip member was ignored

- **Found:** An independent model-run test of the operator's tools. Rules that were appended to a gzip feed
  were lost, and `check` reported no skipped rule.
- **Cause:** `gzread` skips trailing bytes.
- **Fix:** The members are inflated directly, and any other trailing bytes but zeros fail the load.
- **Test:** `ChainConfigTest.ReadsEveryGzipMemberAndRefusesAppendedText`. Its script passes on real processes.
- **Cost:** None.
