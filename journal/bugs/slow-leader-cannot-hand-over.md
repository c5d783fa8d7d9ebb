# A slow leader takes seconds to hand over

**Found by** an independent model-run comparison with an earlier release: a store node that was stopped for 45 of every 50 ms delayed packets by 1.1 to 2.6 s, instead of 0.3.

**Symptom.** With 64 partitions and 100,000 packets/s on four CPUs, the first handover came after 2.8 s, or not at all. Packets waited up to 4.0 s.

**Cause.** The leader first had its successor verify every link. That takes several exchanges, each of several turns on a loaded node, and a verification lasts 300 ms.
By the code, the node's dilated time also spaces its queries by more than that.

**Fix.** A slow leader hands over as soon as the successor has answered one further heartbeat. A successor that lacks a link hands back, and for that term the leader verifies as before.
A first version did not wait for that heartbeat: after a pause of all nodes, each compared itself with the reports from before the pause.

**Test.** `DelayTest.SlowLeaderHandsOverWithoutVerifyingItsSuccessorsLinks` and `SlowLeaderThatAloneReachesTheEdgeHandsOverOnlyOnce`.

**Cost.** If a slow leader alone reaches a gateway, that gateway's packets wait once for a handover back.
