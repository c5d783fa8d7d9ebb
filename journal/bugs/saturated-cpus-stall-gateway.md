# A gateway with 816 partitions stalls on saturated CPUs

**Open.** **Found by** an independent model-run test of the control plane, once.

**Reproduction.** 816 partitions, 48 store nodes, 48 instances and a gateway with one thread, at 500 packets/s. On four CPUs
all 30,005 packets of 60 s passed. On two CPUs, 55% (f1d1579) and 81% (154cae1) of 20,007 packets had not left 20 s after
the traffic ended. The processes sent about 120,000 datagrams per second instead of 70,000, and sockets overflowed.

**Cause.** Not established. The suspect is that each waiting partition's probes and leader queries add load.

**Fix.** None was tried.

**Test.** `SaturationKnownIssueTest`, on real processes, because the simulator has no model of CPU time. If other work shares the two CPUs,
`up` can take over 15 minutes; 2b51db1 also exceeded 70 s. The test is therefore skipped if the start takes over 120 s.
