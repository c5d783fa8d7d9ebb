# One slow gateway makes many leaders hand over

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Fixed for a gateway that is late; open for one whose link also drops most packets.**

**Symptom.** Without faults, leaders changed 600 to 1,800 times per minute. Up to 231 times in 20 s, a leader logged `handing partition N over to ..., because the link to ... has failed`. Six of the 55 gateways caused nearly all of that,
and each lost 40 to 60% of its machine's time. The partitions then moved back. Each change [delays the partition's later commits](commit-delay-after-leader-change.md).

**Cause.** Such a gateway answers every node hundreds of milliseconds late. A leader that had just begun to monitor it declared it silent after the usual timeout, while a follower vouched for its own link with an answer that could be seconds old.

**Fix.** A gateway answers heartbeats in order. So a follower's link is better only if the gateway has answered a heartbeat that the follower sent after the leader's verdict (`LinkQuery::failure_ages`, protocol 8).
The leader then sends every heartbeat, and waits 100 ms plus the gateway's last delay. A fixed delay of 2 s had also worked on 500 machines, but it postpones the avoidance of a link that has really failed.

**Test.** `ManyLeadersTest.SlowGatewayCausesNoHandover`: 90 partitions and a delay of 400 ms gave 4 handovers in 4 s, and now none. It has not run on many machines.

**What remains.** If the gateway's link is full and drops most packets, a follower can be lucky. With 90 partitions, pauses and a limit of 1,000 packets/s, the simulator had 181 leader changes in 6 s, and now 84; at 700, 302 and 233.

**Cost.** A handover for a gateway's link takes one more heartbeat.
