# Removing `verify_checksums = false` reset flows that were joined midway

- **Found:** An independent model-run test of the network functions.
- **Cause:** No segment had counted as valid, so the first verified one restarted the flow.
- **Fix:** An unverified segment counts as valid.
- **Test:** `IdsConnectionStartTest.StartingToVerifyChecksumsRestartsNoFlow`. Its script passes on real
  processes.
- **Cost:** None.
