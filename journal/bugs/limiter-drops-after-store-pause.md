# After a pause of all store nodes, subscribers below their rate were policed

- **Found by:** an independent model-run test of 33598d8.
- **Symptom:** With pauses of 2 s, at 70% of 200 kbit/s and a burst of 6 kB, 215 of about 1,210 packets were dropped. 1c1e9b9 has it too.
- **Cause:** A stamp reported only the wait that the edge had measured when it sent the packet. The wait in the paused leader's socket
  went only to `DelayReporter`, so the limiter took the backlog for a burst.
- **Fix:** `EdgeServer` adds the socket's wait once, for both the stamp and the event.
- **Test:** `LimiterScenarioTest.LongPauseOfAllStoreNodesDropsNoPacketBelowTheRate`.
- **Rerun:** Three pauses dropped nothing. Before the fix, the second of two dropped 162 packets.
- **Cost:** An idle node's 10 ms between polls count too, so an edge's wait of 6 ms can be reported as a delay.
