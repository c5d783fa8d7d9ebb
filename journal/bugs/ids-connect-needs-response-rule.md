# Detection restarted after CONNECT only if a response rule existed

- **Found:** An independent model-run test of the network functions.
- **Cause:** The response was parsed only for response rules or an upgrade, and the request only for HTTP
  rules.
- **Fix:** A CONNECT request and its response are always parsed.
- **Test:** `IdsUnusualMessageTest.DetectionRestartsAfterConnectWithoutHttpRules`. Its script passes on real
  processes.
- **Cost:** None.
