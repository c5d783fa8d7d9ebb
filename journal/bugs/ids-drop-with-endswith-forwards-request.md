# `drop` with `endswith`, `$` or a negation forwarded the message

- **Found:** An independent model-run test of the network functions. The alert said `blocked`.
- **Cause:** Such a condition waited for the reply, by which time the receiver had the message.
- **Fix:** If a drop rule would match were the message to end with this segment, the message ends there for
  all rules, so that a `pass` can still cancel it. A drop rule that matches only forwarded bytes reports
  `allowed`.
- **Test:** `IdsMessageEndTest.ADropRuleStopsTheSegmentThatCouldEndItsMessage`, which replaces a test that
  required the forwarding, and `ADropOfBytesThatHaveBeenForwardedIsReportedAsAllowed`. Its script passes on
  real processes.
- **Cost:** As in Suricata, such a drop rule depends on where segments end.
