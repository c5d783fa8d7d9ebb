# After a gradual cut, partitions leave their instance only at the stall timeout

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Open.**

**Symptom.** A domain's cut took 5 s to reach all machines. In three of four runs, 101 to 155 partitions logged `the chain instance stalled`, which takes 2 s, and not `failed`. The median gateway's longest delay was 2.8 s at 3 Mpps.

**Probable cause.** Leaders in that domain first lose their links to some gateways, and hand over. Their instance stays in the domain, and the successor does not notice its loss by the heartbeats. That was not traced.

**Partly explained.** In the simulator, with 240 hosts, a cut that spreads over 5 s and the gateway's filter first, two seeds gave 1,295 and 1,500 ms. With [the checks of a gateway's link](gateway-cut-of-many-leaders.md) they give 665 and 920.
With 30 hosts and a random order, one of 30 seeds took 1,020 ms, and none took 2 s. It has not run on many machines since.

**To reproduce,** run [this command](slow-gateway-backlog.md) with `--rate 3000000 3000000 3000000`. In the second trial, drop all packets between one domain and the other machines, on one machine after the other within 5 s.
