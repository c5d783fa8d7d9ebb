# Very late UDP replies blocked their server

- **Found by:** an independent model-run test of the functions.
- **Symptom:** A server sent to 150 subscribers 480 s after their flows, and was blocked.
- **Cause:** Flows were remembered for 435 s.
- **Fix:** Each server keeps a 256-bit summary of its answered flows for a day. Keeping the exact rows that long would
  fill their table, which stops the detection of inbound UDP scans.
- **Test:** `ScanWithdrawalTest.RepliesAfterHoursAreNoAttemptsButOtherProbesOfTheirServerAre` and the traffic model
  `UdpServerWithVeryLateReplies`.
- **Rerun:** The script passes.
- **Cost:** Up to 12 MB per partition. UDP probes from the port of a server with hundreds of flows in a partition are
  not counted there.
