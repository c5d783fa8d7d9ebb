# After a cut, a gateway sent packets for a new pool address to the outside

- **Found by:** an independent model-run test of the clients' record.
- **Symptom:** A gateway was cut off for 4 s while a reload extended the pool. None of 20 packets from its subscribers to the new addresses arrived.
- **Cause:** Their outcomes returned before the new plan did, and the expired plan took the destinations for remote ones.
- **Fix:** Each egress header names the partition's last reload. If that is new and the plan has expired, the gateway refuses the outcomes
  until a plan is confirmed. The leader keeps them, and reports their delay.
- **Rejected:** Holding the packets after their outcomes are acknowledged would hide that delay from the port look-up.
- **Test:** `EdgeExpiredPlanTest`.
- **Rerun:** 20 of 20 arrive, in two runs.
- **Cost:** A gateway that reaches a partition, but not the voters of partition 0, delays its packets by 2 s after each reload.
- **Limit:** It then goes on with the old plan, so such packets still leave. Waiting longer would stop all its traffic for any reload.
  `UnconfirmedPlanKnownIssueTest` shows it on a gateway thread; it was not run on real processes.
