# Unusual messages escaped buffer rules

- **Found:** An independent model-run test of the network functions.
- **Cause:** Detection knew too few request lines and no text before an SSH banner. A body with another coding
  than declared was empty, a 101 had no body, a second ClientHello counted as ciphertext, and a full list of
  pipelined requests lost entries silently.
- **Fix:** Each of these is parsed now, and the list is four times as long and counts as a limit. One
  difference remains: a payload keyword beside an HTTP buffer sees the decoded body, so it cannot name a chunk
  size. That needs a second, raw copy of each body.
- **On the way:** accepting `* HTTP/` as a target made the detection and the parser pass a damaged HTTP/2
  preface back and forth without end. The protocol fuzzer found that before any release.
- **Test:** `IdsUnusualMessageTest`, with one test for each form. The script for the ten messages passes on
  real processes. That for the three HTTP differences still fails on the chunk size.
- **Cost:** None.
