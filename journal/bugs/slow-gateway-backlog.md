# A gateway on a slow machine delays packets for up to a minute

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Open.**

**Symptom.** Without faults and at 1.5 Mpps, the three gateways that lost about 58% of their machine's time had a p99 of 4 to 9 s, against the median's 147 ms. At 6.25 Mpps the longest delay was 61 s, and they shed packets.
After a domain's cut at 3 Mpps, four gateways stayed 20 to 29 s behind although the others had recovered in 3 s, and one of them lost no time at all. Their delay fell by under 1 s per second.

**Cause.** Not established. Late packets wait in the gateway's queue (p99 2 s) and on its link (p99 178 ms), and not in the cluster. A gateway's spacing stayed below 31 ms, because `FrameSpacer` sees only the time of its own sends,
and not that of the tunnel, which carries 20,000 packets/s. Whether the tunnel or the credit then limits the rate was not measured.

**To reproduce,** on each of the 500 machines, with its own `--role` and `--index`:

```sh
python3 -m gateway_site --hosts 441 --edges 55 --partitions 432 --udp-timeout 1h --duration 15 --rate 1500000 3000000 4500000 6250000 6250000 ...
```

Compare the least, the median and the largest p99 in the summary.
[On 60 machines](../time-breakdown-through-gateways.md#after-frame-spacing), `--hosts 42 --edges 14 --rate 560000 700000` shows it too, if an edge loses half of its time.
