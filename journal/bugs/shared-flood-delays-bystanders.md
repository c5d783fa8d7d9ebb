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
On three CPUs of a busy machine, the reproducer still fails, with 41 s and 45 instance failovers. A trace showed 300 ms of the flood in flight
before its first outcome, and then one packet for each of 200 flows at each gateway. By reading, the failovers come from
[answering heartbeats](../busy-instances.md) only once per 32 callbacks, which then take 700 ms. An instance now also answers
after each packet that reports a cost of 30 µs (`BusyResponderTest.ExecutorReportsProgressForEachCostlyPacket`).

**Rerun with downloads:** 24 subscribers requested UDP downloads through one gateway, and got 9,600 packets/s for 8 s through another, with
four costly `pcre` rules. Bystanders sent 3,000 packets/s over asymmetric paths. Each cell is one run, at a load average of 80
on 32 CPUs. None had a scan event. The first row misses the target of 0.1%, and its cause was not traced.

| Payload, CPUs | Bystanders' loss and longest delay at 2b51db1 | With this fix |
| --- | --- | --- |
| Text, 3 | 6.8%, 8.7 s | 0.85%, 9.3 s |
| Zeros, 2 | 0, 11.4 s | 0, 10.0 s |
