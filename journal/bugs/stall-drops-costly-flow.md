# A long stall cost a costly flow packets

- **Found by:** reading, after an independent model-run test of the gateway had suspected it.
- **Symptom:** In the queue's unit test, a flow at half the capacity lost 396 packets after a stall of 10 s. Cuts of 10 and 20 s on real
  processes lost none, before or after the fix.
- **Cause:** An active `CostlyFlowQueue` dropped each packet that had waited for 1 s of costly work, even if a stall had queued that work.
- **Fix:** The limit grows by the longest stall whose backlog is still held: congestion without outcomes, or a pause of the gateway.
- **Test:** `CostlyFlowQueueTest.LongStallDropsNothingOfALoadWithinTheCapacity` and `PauseOfTheEdgeDropsNothingOfALoadWithinTheCapacity`.
- **Cost:** A flood's long batch looks like a stall, so that much more of the flood is processed. The limit of 25 ms in flight is unchanged.
