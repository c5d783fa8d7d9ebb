# A gateway with 816 partitions stalls on saturated CPUs

**Open.** **Found by** an independent model-run test of the control plane, once.

**Reproduction.** 816 partitions, 48 store nodes, 48 instances and a gateway with one thread, at 500 packets/s. On four CPUs
all 30,005 packets of 60 s passed. On two CPUs, 55% (f1d1579) and 81% (154cae1) of 20,007 packets had not left 20 s after
the traffic ended. The processes sent about 120,000 datagrams per second instead of 70,000, and sockets overflowed.

**Cause.** The idle cluster needs more than two CPUs. Without any traffic, its 96 nodes exchanged about 50,000 packets per second,
half of them heartbeats. A node can wait for a CPU for longer than any timeout, so peers are suspected and work moves.

**Attempts.** Heartbeat intervals and timeouts that grow with a node's wait for a CPU halved the packets, but 2,400 failovers
remained in 40 s. Fixed at 100 times their defaults, they removed the failovers. The CPUs were still 92% busy with the timers of
2,448 replicas and their instances, and `up` had not returned after 45 s. Both were dropped: a fix has to make idle partitions cheaper.

**Test.** `SaturationKnownIssueTest`, on real processes, because the simulator has no model of CPU time. If other work shares the two CPUs,
`up` can take over 15 minutes; 2b51db1 also exceeded 70 s. The test is therefore skipped if the start takes over 120 s.
