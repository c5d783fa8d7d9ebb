# Timed decoy fragments hid a signature

- **Found:** An independent model-run test of the network functions.
- **Cause:** Both versions of the datagram had a decoy that the receiver had timed out, and the first bytes
  won.
- **Fix:** A conflict starts a third version in which the last bytes win. With a drop rule the conflicting
  fragment is also dropped, since the receiver could combine the fragments in further ways.
- **Remaining:** A decoy that completes a datagram, and is lost behind the detector, hides its replacement;
  `IdsDecoyKnownIssueTest` shows it. Keeping complete datagrams for the receiver's timeout would fill the fragment quota
  with ordinary traffic, and take each reused identification for a conflict.
- **Test:** `IdsDiscardedBytesTest.TimedDecoyFragmentsHideNoSignature`. Its script passes on real processes.
- **Cost:** A datagram with a conflict takes up to three times its size.
