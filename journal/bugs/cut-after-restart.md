# A domain's cut soon after a host's restart stops that host's partitions

**Found by** a model-run test of [the main job on 60 machines](../time-breakdown-through-gateways.md#faults). **Open.** It happened once with 0.2.0, and once with 0ca72181.

**Symptom.** At 0.39 Mpps a one-core host lost its power, and restarted after 3 s. Another domain was cut 16 s later, for 12 s. Every gateway then had packets that waited 13 s. In the newer build, two partitions with a replica on that host got no new leader during the cut.
With the cut first, the median gateway's longest delay was 1.0 and 1.4 s.

**Probable cause.** The restarted replicas had not caught up, so they could not vote, which is the safe side. The balancer had given that host more than its three groups. The time of the catch-up was not measured.

**Not reproduced in the simulator.** With 42 hosts, with and without disks, every group was redundant again before the host restarted, and stayed so for 16 s. Its state is small, so the suspect is still the transfer of a large one.

**To reproduce,** on each of the 60 machines, with its own `--role` and `--index`; it was not tried on one machine:

```sh
python3 -m gateway_site --hosts 42 --edges 14 --udp-timeout 1h --rate 390000 390000 390000 ...
```

In the second trial, cut a host's power, and repeat its command after 3 s. Cut off another domain 16 s later.
