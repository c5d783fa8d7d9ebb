# Timed decoy fragments hid a signature

- **Found:** An independent model-run test of the network functions.
- **Cause:** Both versions of the datagram had a decoy that the receiver had timed out, and the first bytes
  won.
- **Fix:** A conflict starts a third version in which the last bytes win. With a drop rule the conflicting
  fragment is also dropped, since the receiver could combine the fragments in further ways.
- **See also:** [A decoy that completes a datagram](ids-completing-decoy-defeats-drop.md).
- **Test:** `IdsDiscardedBytesTest.TimedDecoyFragmentsHideNoSignature`. Its script passes on real processes.
- **Cost:** A datagram with a conflict takes up to three times its size.
