# A stall of the store nodes blocked a subscriber

- **Found by:** an independent model-run test of the functions.
- **Symptom:** 120 answers waited at the edge for 4 s, and their subscriber was reported and lost a SYN.
- **Cause:** Timers ran before the first packet that reported the wait. Stamping the edges' waits alone did not help.
- **Fix:** A provisional block starts only when the partition's last packet, less its delay, is later than the grace
  period. A loss that is reported until then cancels it. Ticks cannot carry the delay, because the verifier sees none.
- **Test:** `ScanWithdrawalTest.StallWithoutStampsBlocksNobody` and the traffic model `StoreStall`.
- **Rerun:** The script passes.
- **Cost:** With a live clock, a scan in a partition without further packets is reported up to 30 s later. A longer
  stall can still block a source until its answers arrive.
