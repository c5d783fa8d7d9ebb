# Unusual messages escaped buffer rules

- **Found:** An independent model-run test of the network functions.
- **Cause:** Detection knew too few request lines and no text before an SSH banner. A body with another coding
  than declared was empty, a 101 had no body, a second ClientHello counted as ciphertext, and a full list of
  pipelined requests lost entries silently.
- **Fix:** Each of these is parsed now, and the list is four times as long and counts as a limit. A
  payload keyword beside a buffer of the HTTP head also sees a raw copy of the body's first `match_span` bytes, and so can
  name a chunk size. A copy of the whole body would halve the room in a subscriber's buffer quota.
- **On the way:** accepting `* HTTP/` as a target made the detection and the parser pass a damaged HTTP/2
  preface back and forth without end. The protocol fuzzer found that before any release.
- **Test:** `IdsUnusualMessageTest`, with one test for each form. Both scripts pass on real processes.
- **Cost:** With such a rule, a chunked or compressed body takes up to 8 KiB and its head more, and is scanned twice that far.
  With the public rules, `bench/ids_cost` gave 10.6 µs per HTTP packet instead of 9.3 (medians of three, whose ranges overlap).
