# A lost result stalls a partition under steady load

**Found by** `DelayTest.MessagesAvoidTcpWhileLinksLosePackets`, after a longer deferral interval had changed its schedule: packets waited 2.6 s. 29 other seeds passed.

- **Cause:** A leader accepts results only in order, and repairs a gap when the instance answers a probe. An instance that returns results got no probe.
  After one missing result, probably reordered by the start of a tunnel, all later ones were discarded and still postponed the probe.
- **Fix:** Only an instance without a missing result is exempt from probes.
- **Test:** `DelayTest.LostResultIsRepeatedAlthoughLaterResultsKeepArriving` waited 314 ms, until the window was full, and now at most 50.
