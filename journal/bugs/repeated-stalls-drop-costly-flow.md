# Repeated short cuts cost a costly flow packets

- **Found by:** an independent model-run test of the clients' record.
- **Symptom:** After 17 cuts of 1.5 s, 0.1 s apart, a flow at 45% of the capacity had lost 2,290 of 25,965 packets as `overload`.
- **Cause:** 47d061e extended the wait in the `CostlyFlowQueue` by the longest stall, but the backlog was that of all of them.
- **Fix:** Stalls add up until their backlog has left, if they exceed the work in flight by 100 ms.
- **Test:** `CostlyFlowQueueTest.RepeatedStallsDropNothingOfALoadWithinTheCapacity`.
- **Cost:** On a partition that is starved of CPU time, more of a flood waits. The limits of 25 ms in flight and 16 MiB are unchanged.
