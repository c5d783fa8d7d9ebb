# After a pause of all store nodes, subscribers below their rate are policed (open)

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** With pauses of 2 s, at 70% of 200 kbit/s and a burst of 6 kB, 215 of about 1,210 packets were dropped. 1c1e9b9 has it too.
- **Cause, from reading the code:** Probably, the stamp gets only the edge's wait. The wait in the paused leader's socket
  (`input_delays`) goes only to `DelayReporter`.
- **Not fixed:** No fix has been attempted.
- **Expected-failure test:** `PausedLeaderKnownIssueTest.LongPauseOfAllStoreNodesDropsNoPacketBelowTheRate`.
