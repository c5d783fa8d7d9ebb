# Six known issues that are inherent limits

Each has either two histories with one input that need opposite results, or a finite resource. The entries in `bugs/` have the attempts.

## Stamp time after most clocks ran ahead

Most clocks step back by 10 s. In one history they had been wrong, and stamp time should follow. In the other they are wrong now, and it should not. The
cluster has no other source of time. Even in the first, a monotonic time can only return by running slow, and a rate limiter then gives every subscriber that much less:
at 20% it dropped 59 of 400 packets that were within their plan.

**Safe side:** time never goes back, runs at most 1% slow, and the offset is reported.
**Test:** `ClockTest.StampTimeReturnsAtOnePercentAfterAllClocksWereAhead`.
**Independent model-run review:** checked; the proof holds.

## A changed handler of a shared operation

A store node joins with other machine code and the same tables, sizes and `state_version`. It is either a recompiled build, which a rolling upgrade must accept, or a
changed handler, which it must refuse. Equivalence of programs is undecidable, so every check errs on some pair. Refusing all other builds would forbid rolling upgrades.

**Safe side:** the declared version decides, and replicas compare their state. This detects a false declaration, and does not prevent its results.
**Test:** `ChangedHandlerTest.StoreNodeWithAnotherHandlerIsReportedWithinTenSeconds`.
**Independent model-run review:** checked; the proof holds. No side is safe for both histories, so this one only detects.

## Two outer source ports of one VXLAN flow

A router gives a whole packet A and a fragment B different outer ports, so the network may take them on different paths. The arrival "B, then A" results both from
"A, B sent, and reordered" and from "B, A sent", and UDP has no sequence number. No gateway can restore the sender's order. One reading thread would keep the arrival order,
which is the most that is possible, at one core's rate; `--threads 1` selects that.

**Safe side:** nothing is lost, the order within an outer port is kept, and P3 starts at the stamp.
**Test:** `VxlanInterfacesTest.OneThreadReadsTheFramesOfAnOuterSourcePortInOrder`.
**Independent model-run review:** checked; **no inherent limit.** The proof is about the sender's order, and the bug is the loss of the arrival order, which one reader keeps. It was [fixed later](gateway-arrival-order.md).

## A second gateway on the same TUN devices

The new gateway reads a packet while an earlier one of its flow is queued for the old gateway. If that gateway is about to run, the new one should wait. If it is
paused for good, waiting stops the flow, which the second gateway exists to prevent. Until the old one acts, both look the same.

**Safe side:** each flow moves at most once, and no packet is lost or repeated.
**Test:** `TunInterfacesTest.SecondGatewayMovesAFlowAtMostOnceAndLosesNoPacket`.
**Independent model-run review:** checked; the proof holds.

## A backlog near full load

Capacity is finite. A stall of T at utilization u leaves T·u of work, which the spare capacity 1 − u serves in T·u / (1 − u). No fixed time bounds that without
dropping packets. Heartbeats and idle partitions also take CPU time, and at u ≥ 1 nothing drains.

**Safe side:** packets wait, results stay right, and the cluster recovers once the capacity suffices.
**Tests:** `RecoveryLimitTest.BacklogNearFullLoadDrainsAtTheSpareCapacity` and `FeedbackLoopTest.SaturationOfAllCpus`.
**Independent model-run review:** checked; the resource is finite, and the formula is right. The CPU time of an idle partition is a cost, and no part of the proof.

## A partial fault on a slow network

Until a probe's answer is overdue, a link that has dropped it and one that is still carrying it look the same, and the first needs a failover that the second must not get. Each
detection, handover and replay therefore takes round trips, and no bound can be independent of them. The constant of 1 s is a design choice, and no part of this proof.

**Safe side:** packets wait.
**Test:** `RecoveryLimitTest.PartialFaultOnASlowNetworkCostsOneSecondPlusTheLongestNormalDelay`.
**Independent model-run review:** checked; the proof holds for the term that grows with the delay.
