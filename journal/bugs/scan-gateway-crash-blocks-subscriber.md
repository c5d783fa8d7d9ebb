# A gateway's crash gets a subscriber blocked

- **Open. Found by:** an independent model-run test of the scan detector.
- **Symptom:** A gateway was killed with 120 answers in its socket. Their subscriber, who had no usual answers, was blocked.
- **Cause:** Only a running gateway reports a loss.
- **Fix:** None was built. A leader could report a loss while an edge with outstanding outcomes is silent, and once for a
  new gateway's first packet. That report must not excuse the attempts of its own stamp.
- **Test:** `EdgeCrashKnownIssueTest`.
