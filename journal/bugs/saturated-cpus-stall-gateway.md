# A gateway with 816 partitions stalls on saturated CPUs

**Found by** an independent model-run test of the control plane, once.

**Reproduction.** 816 partitions, 48 store nodes, 48 instances and a gateway with one thread, at 500 packets/s. On four CPUs
all 30,005 packets of 60 s passed. On two CPUs, 55% (f1d1579) and 81% (154cae1) of 20,007 packets had not left 20 s after
the traffic ended. The processes sent about 120,000 datagrams per second instead of 70,000, and sockets overflowed.

**Wrong guess.** The idle cluster needs more than two CPUs. Without any traffic, its 96 nodes exchanged about 50,000 packets per second,
half of them heartbeats. A node can wait for a CPU for longer than any timeout, so peers are suspected and work moves.

**Attempts.** Heartbeat intervals and timeouts that grow with a node's wait for a CPU halved the packets, but 2,400 failovers
remained in 40 s. Fixed at 100 times their defaults, they removed the failovers. The CPUs were still 92% busy with the timers of
2,448 replicas and their instances, and `up` had not returned after 45 s. Both were dropped.

**Cause and fix.** The gateway's queries and probes grew with its backlog; see [the budget](../control-traffic-budget.md). With it all 20,000 packets passed in
four of four runs on a busy machine, and without it 12,627.

**Test.** `SaturationTest`. If other work shares the CPUs, `up` can take minutes, so the test is skipped if the start takes over 120 s.
