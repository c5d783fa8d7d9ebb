# A FIN behind a gap ended the HTTP parser

- **Found:** An independent model-run test of 122c68b, with Linux TCP and one lost segment. If the receiver sent data, a FIN or a RST before the
  retransmission, a signature in it passed `drop` and raised no alert, or a harmless one was dropped as `stream_overlap`.
- **Cause:** A reply closed the peer's stream if that had any FIN, and the reply acknowledged the delivered bytes. Separately, a request restarted
  the parser of a closed response stream, which removed the guard against [data after a lost FIN](ids-lost-close-hides-message.md).
- **Fix:** Only the acknowledgement of the FIN closes the stream. The other direction's messages leave a closed parser unchanged.
- **Regression,** found by an independent model-run test: with only `alert` rules, the request after a lost close was forgotten. A stream is now
  marked as closed only with a `drop` rule (`WithoutADropRuleTheRequestAfterACloseNamesItsResponse`).
- **Test:** `IdsDropTest.AReplyToAFinBehindAGapEndsNoMessage` and `ARequestAfterACloseWithinAResponseHidesNoSignature`. The finder's script passes in its three modes.
- **Cost:** None.
