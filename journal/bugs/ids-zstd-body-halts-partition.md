# A zstd body decoded differently on a fresh instance

- **Found:** An independent model-run test of the network functions. A 22-byte frame with a wrong content
  size, or a match beyond its window, halted the partition at the next move.
- **Cause:** A fresh instance gives libzstd all earlier bytes at once. Its streaming API then takes a stricter
  single-pass path, and its ring buffer wraps elsewhere.
- **Fix:** `ZstandardDecoder` divides the frames itself, and libzstd decodes whole blocks into one contiguous
  buffer. Forcing streaming would have cured only the first trigger.
- **Test:** `IdsDeterminismTest`: the property test of warm and fresh instances, and one test for each
  trigger. Both scripts pass on real processes.
- **Cost:** Windows, content sizes and checksums are no longer verified, and frames from before zstd 0.8 are
  malformed. Speed was not measured.
