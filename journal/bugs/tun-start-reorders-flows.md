# A TUN gateway with several threads reordered flows while it started

**Found by:** a search for the mistake of [the VXLAN gateway](vxlan-start-reorders-flows.md), after a lead from an
independent model-run test of the record of clients' packets.

**Symptom:** At about 16,000 packets/s, each of 8 starts with four threads reordered 138 to 1,164 packets. One thread
reordered none.

**Cause:** Each thread attached its own queue, milliseconds after the previous one. Each attachment moved flows to
another queue, while their earlier packets still waited in the former one.

**Fix:** All queues of a device are attached together, and reception starts after the last attachment. If another
gateway reads the device, nothing is discarded. A first version kept a detached send queue for each thread. Detaching
purges a queue, and 24 starts of a second gateway lost 17 packets instead of 2. With the steering program, a thread now
writes to the queue that it reads, and those starts lose none.

**Test:** `TunInterfacesTest.FlowKeepsItsThreadWhileTheOtherThreadsStart`, which needs root.

**Rerun:** 8 starts reorder no packet.

**Open:** A second gateway on the same devices takes over flows whose earlier packets the first has not read yet, and
the two processes share no order. 24 such starts reordered 0 to 3 packets each, and 32 to 426 before.
That is an [inherent limit](../recovery-limits.md).

**Attempt:** A steering program that keeps all flows on the first gateway's queues passed that test. The second gateway then carries nothing, and
a SIGTERM of the first lost 533 to 897 of 48,000 packets instead of 359 to 477, in three runs each. It was dropped. Neither version reordered a packet in
those runs. Detaching the first gateway's queues earlier would let the second overtake its packets in flight, which only moves the fault to the stop.

**Cost:** A packet that arrives during the first gateway's attachments is discarded without a count, like one that
arrives before them. Speed not measured.
