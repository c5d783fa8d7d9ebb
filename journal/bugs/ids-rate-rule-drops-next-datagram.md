# A rate rule drops a later datagram that matches no rule (open)

- **Found:** An independent model-run test of 392e32d. A rate rule dropped a reordered middle fragment. 40 s later, a harmless datagram
  with the same identification, ports and length and no UDP checksum lost its middle fragment. 2b51db1 forwards it.
- **Cause:** `DroppedDatagrams` tells a new datagram from a copy by its first 8 bytes, which are then equal.
- **Not fixed:** Comparing more bytes would forward the fragment. A receiver that still has the dropped datagram's other fragments would
  complete it with that one, and no checksum would reject the result. Linux does so: given the first and last
  fragments of the matching datagram and then all of the harmless one, it delivered the signature. So the same packets are an attack.
- **Test:** `IdsRateKnownIssueTest.ARateRuleDropsNoOtherDatagramWithTheUdpHeaderOfADroppedOne`, an expected failure.
