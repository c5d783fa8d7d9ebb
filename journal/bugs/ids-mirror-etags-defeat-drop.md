# Ranges from mirrors with differing ETags passed a drop rule

- **Found:** An independent model-run review of 2a7a26c. With the tail from one mirror and the head from another, the signature passed.
  So did an old head, a new tail and the new head from one server.
- **Cause:** Any other ETag, and any differing byte, discarded all later bytes, even those of the new version.
- **Fix:** `FileValidators` compares ETags per server address, and an equal `Last-Modified` overrides them. The file knows which bytes
  precede the latest version change, and a conflict with those discards only them.
- **Test:** `IdsFileRangeTest.MirrorsWithDifferingEtagsHideNoSignature`, `EachDownloadFromMirrorsAlertsOnce` and
  `TheHeadOfANewVersionKeepsTheTailOfThatVersion`.
- **Cost:** A complete file with two ETags is kept for 20 minutes. Two versions from two addresses are joined, like those without ETags.
- **Open:** One address that sends a tail, and then a head with another ETag and no equal `Last-Modified`, is either a load balancer or a
  server with a replaced file. The packets are the same, and the second must pass
  (`IdsFileRangeKnownIssueTest.DifferingEtagsOfOneAddressHideNoSignature`).
