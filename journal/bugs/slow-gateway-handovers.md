# One slow gateway makes many leaders hand over

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Open.**

**Symptom.** Without faults, leaders changed 600 to 1,800 times per minute. Up to 231 times in 20 s, a leader logged `handing partition N over to ..., because the link to ... has failed`. Six of the 55 gateways caused nearly all of that,
and each lost 40 to 60% of its machine's time. The partitions then moved back. Each change [delays the partition's later commits](commit-delay-after-leader-change.md).

**Cause.** Such a gateway answers every node hundreds of milliseconds late. `LeaderSelector` hands over once a follower has had the better links for `kHandoverDelay`, which is 100 ms, although no successor is really better.

**Experiment.** With a delay of 2 s, at most a few such handovers remained per trial, and 200 to 440 changes per minute. That is no fix, since it delays the avoidance of a link that has really failed. The timeout should follow the gateway's round trip.

**To reproduce,** run [this command](slow-gateway-backlog.md), and read `leader changes per minute` in the summary.
It did not reproduce in `scripts/gateway-rehearsal --hosts 9 --edges 3 --rate 20000 20000` with one gateway stopped for 200 ms of every 400.
