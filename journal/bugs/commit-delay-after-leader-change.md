# A leader change delays the partition's commits by up to 50 ms, for up to 100 s

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Open.** 0.2.0 has the same code.

**Symptom.** At 3 Mpps the commit took 6.7 ms at the median and 37 ms at the 90th percentile, and the stamp, with the same round trip, 2.6 and 7.5. The distribution was flat up to 48 ms.

**Cause.** A new leader's `SteadyClockLead` takes the largest lead that any edge needs, up to 50 ms, and every commit waits for that lead. One slow gateway among many suffices. The lead decays at the permitted drift of a clock, which is 0.5 ms per second.

**Experiment.** With the lead capped at 2 ms, and [fewer handovers](slow-gateway-handovers.md), the commit took 2.4 and 6.4 ms, and the median delay fell from 48 to 32 ms. The two changes were not measured apart.
The cap is no fix: an edge's steady time could step back, which costs a rate limiter tokens. A lead for each edge would confine the delay to that edge's batches.

A date cannot exceed its stamp, so the leader would have to hold that edge's frames before it stamps them, also across a full window. That was not built.

**Test.** `CommitDelayKnownIssueTest`: one edge has sent a packet during a congestion, and after a failover the other edge's packets wait.

**To reproduce,** run [this command](slow-gateway-backlog.md). Each outcome carries its batch's `BatchDelays`; compare `kCommit` with `kStamp`.
