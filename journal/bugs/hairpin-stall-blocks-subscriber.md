# A stalled partition gets a subscriber of a healthy one blocked as a scanner

**Found by** an independent model-run test of the clients' records under faults.

**Symptom.** A subscriber sent one request to each of 120 subscribers of a stalled replica set, and was blocked. After a `recover`
the block stayed.

**Cause.** The attempts counted in the sender's partition, and waited or were lost in the receiver's. The gateway told only that one.

**Fix.** If either pass of a packet between subscribers is shed, lost, or has no outcome after 750 ms, the gateway reports a loss to
the partition of the other pass for one second, even if it has no records for it. The leader keeps the report for its next packet:
without that, the reproducer still failed. A wait would have lifted that partition's rate limits for the whole fault.

**Test.** `EdgeHairpinTest`, `GatewayWorkerTest.OverduePacketToASubscriberIsALossInTheReceiversPartition` and
`EdgeCrashTest.LossThatAnotherEdgeReportsToAnIdlePartitionBlocksNobody`. The reproducer passes, also with a `recover`.

**Cost.** At first such a report [hid the scans of the whole partition](hairpin-loss-hides-scans.md).
