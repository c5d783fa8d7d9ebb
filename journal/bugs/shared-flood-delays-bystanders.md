# A costly flood of many subscribers delayed bystanders by 50 s

**Found by:** an independent model-run test of shedding with two gateways.

**Symptom:** 200 subscribers sent 2,000 packets/s for 8 s, which 200 `pcre` rules made cost up to 22 ms each. Bystanders waited 50 s,
against 54 s at 2b51db1.

**Cause:** A gateway sent every admitted packet at once, and a stamped packet can be neither shed nor overtaken. The whole flood was
stamped before its outcomes had shown who caused it.

**Fix:** `CostlyFlowQueue` keeps that backlog in the gateway. It starts when the cost per packet of a congested partition doubles,
which a fault does not cause. A flow then has one packet in flight until an outcome shows its cost, and costly flows share 25 ms of work.

**Rejected:** Shedding by the mean cost of unknown subscribers would drop bystanders, who are unknown too. Holding flows in every
congestion would add a round trip and a copy to each failover.

**Test:** `LoadShedderTest.CostlyFloodOfManySubscribersDelaysOthersByUnderTwoSeconds`,
`SuddenFloodOfVeryCostlyPacketsKeepsTheDelayBelowTheHighestTarget`, and `CostlyFlowQueueTest`.

**Cost:** Up to 16 MiB and 65,536 flows per partition and thread while it is active. `bench` has no such queue, because it relies on the order of its outcomes.

**Open:** The first packet of each flow is still stamped, since nothing else tells it from a bystander's (`CostlyFlowQueueKnownIssueTest`).
