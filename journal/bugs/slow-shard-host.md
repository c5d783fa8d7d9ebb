# A slow shard host delays every partition by hundreds of milliseconds

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Fixed in the simulator;** not run again on machines.

**Symptom.** In some trials, even at 3 Mpps without faults, the wait for the shards had a p90 of 108 to 245 ms instead of 4, and the median gateway's p99 was 500 ms instead of 125.

**Probable cause.** A shard host then lost 21 to 42% of its eight cores. `ShardRequestSender` spaces requests by six times the excess of the round trip, up to 160 ms, and all 441 instances use the same shards.
The round trips were not recorded. The same effect appeared [with generators](../time-breakdown-many-machines.md#why-the-last-ones-were-last).

**Fix.** A round trip now counts only as far as the previous one was as long, so a pause raises no spacing. With 160 simulated instances and pauses of 20 ms in every 100, the longest wait fell from 128 to 76 ms. Without any spacing it is 61 ms.

**Test.** `SaturationTest.ShardLeaderThatLosesAFifthOfItsTimeAddsLittleDelay`.

**Cost.** The spacing starts one round trip later.

**To reproduce,** run [this command](slow-gateway-backlog.md) on machines that lose time. Each outcome carries `BatchStep::kShards` in its `BatchDelays`. More `shards` were not tried.
