# Source-routed segments counted as having bad checksums

- **Found:** An independent model-run test of the network functions. A drop rule forwarded a request in two
  such segments.
- **Cause:** Their checksum covers the route's final destination, which was known only for three types of
  unfragmented IPv6 Routing header.
- **Fix:** A segment with any route whose checksum does not verify joins the stream, and contradicting
  segments are dropped. That also covers unknown types.
- **Test:** `IdsDiscardedBytesTest.SourceRoutedSegmentsJoinTheStream`. Its script passes on real processes.
- **Cost:** If such a segment really is corrupt, its intact retransmission is dropped.
