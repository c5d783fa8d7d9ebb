# After 32 cancelled HTTP/2 streams, no body was inspected

- **Found:** An independent model-run test of 54d92a3 with Node.js. The next file passed its `drop` rule, and `limit_action = "drop"`
  blocked a harmless request.
- **Cause:** RST_STREAM ended only the message of its sender. The peer's body and its request kept their state for good.
- **Fix:** The reset marks the peer's stream. Its body ends when a message of a later request starts, or when its log is needed.
- **Rejected:** Ending it at the reset would leave the data in flight uninspected, and a response that crosses the reset would still stay.
- **Test:** `IdsHttp2ResetTest`.
- **Cost:** 8 bytes per cancelled stream.
