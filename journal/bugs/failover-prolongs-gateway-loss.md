# A failover after a gateway's crash hid scans for another 30 s

- **Found by:** an independent model-run test of the clients' record.
- **Symptom:** After each leader change, scans by timeouts were missed for a further `--edge-timeout`, also if the gateway had been restarted.
- **Cause:** The registration of 2878d4c had neither the time of the last contact nor the appearance of a successor.
- **Fix:** It has both, and a new leader continues from them. It still keeps the gateway's outcomes for a whole `--edge-timeout`, because
  the gateway may have returned while there was no leader.
- **Test:** `EdgeCrashTest.FailoverDoesNotProlongTheLossReport` and `FailoverJustAfterARestartKeepsTheSuccessor`.
- **Cost:** 9 B per registration, and one log entry per second for a gateway that can send but not receive.
