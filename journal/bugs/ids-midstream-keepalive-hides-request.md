# A keepalive as the first packet hid the next request

- **Found:** An independent model-run test of the network functions.
- **Cause:** Its garbage byte became the stream's origin, and the request was held behind it.
- **Fix:** If a message starts right after a stream's only byte, the stream is joined at that message instead.
- **Test:** `IdsConnectionStartTest.AKeepaliveAsTheFirstPacketHidesNoRequest`. Its script passes on real
  processes.
- **Cost:** None.
