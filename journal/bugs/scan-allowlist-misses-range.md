# The allowlist misses a host in a subscriber range

**Found by** an independent model-run test of the NAT, the limiter and the scan detector.

**Symptom.** A /56 was blocked although its monitoring host was on the allowlist.

**Cause.** The entry was compared with the subscriber's first /64.

**Fix.** An entry within a source covers that source.

**Test.** `ScanAllowlistTest`.

**Cost.** None.
