# A copy of the SYN after both FINs hid a retransmission (fixed in part)

- **Found:** An independent model-run test with Linux TCP under loss and duplication: 1 missed alert in 8,753 dialogues.
- **Cause:** Two FINs counted as the end of a connection although one was behind a gap. The late SYN then discarded its streams, and the gap's
  retransmission was inspected without them.
- **Fix:** Such a connection is kept as a displaced one if it has held bytes or an incomplete message.
- **Open:** A FIN without data leaves no trace of its gap in an unparsed stream, whose row has no room for the FIN's position. Keeping every closed
  connection was not tried (`IdsHandshakeKnownIssueTest.ASynCopyAfterAFinBehindAGapHidesNoRawSignature`).
- **Test:** `IdsPortReuseTest.ASynCopyAfterAFinBehindAGapHidesNoMessage`.
- **Cost:** A further row until `closed_timeout` for such a connection whose ports are reused.
