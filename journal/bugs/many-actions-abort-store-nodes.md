# One packet with many actions aborted the store nodes

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** 12,000 calls of `report_cost` for one packet aborted each leader in turn.
- **Cause:** Nothing bounded one record's actions, and they must fit one egress frame.
- **Fix:** A callback's costs, rewrites and waivers merge into one action of each kind, and its 129th generated packet
  throws. The leader refuses a result beyond that bound before it is logged, and a `static_assert` ties the bound to the
  frame size.
- **What failed:** The first fix counted rewrites and waivers too, and so dropped packets that 2b51db1 forwarded.
- **Test:** `FunctionErrorTest.CostsAtMostItsPacketAndIsReported`, cases 9 to 11.
- **Rerun:** The script passes.
- **Cost:** A function that sends over 128 ICMP errors for one packet now drops it. The older limit of 1,500 bytes
  already allows only 75 emitted IP packets.
