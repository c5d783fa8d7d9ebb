# One packet with many actions aborted the store nodes

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** 12,000 calls of `report_cost` for one packet aborted each leader in turn.
- **Cause:** Nothing bounded one record's actions, and they must fit one egress frame.
- **Fix:** Costs add up in one action, and the 129th other action of a callback throws. The leader refuses a result
  beyond that bound before it is logged, and a `static_assert` ties the bound to the frame size.
- **Test:** `FunctionErrorTest.CostsAtMostItsPacketAndIsReported`, cases 9 and 10.
- **Rerun:** The script passes.
- **Cost:** A function with over 128 rewrites or emitted packets for one packet now drops it.
