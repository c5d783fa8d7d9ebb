# Twelve further cases of Suricata's suite gave other counts

- **Found:** A model-run comparison with that suite.
- **Cause:** Three were faults: `base64_data` after a content modifier read the payload, chained SMB1 commands
  were not followed, and a mail's file name had sections. Seven give an alert more or repeat none. Two are
  features that the detector lacks: NFS over UDP, and joining a file's ranges.
- **Fix:** The three faults are fixed. The test runs both suites, and each exception now states its exact
  counts; before, it accepted any.
- **Test:** `IdsSuiteTest`, `IdsUnusualMessageTest.Base64DataFollowsAContentModifier` and
  `AWriteInAChainOfSmbCommandsIsInspected`.
- **Cost:** None.
