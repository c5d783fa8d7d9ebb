# A gateway on a slow machine delays packets for up to a minute

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Open.**

**Symptom.** Without faults and at 1.5 Mpps, the three gateways that lost about 58% of their machine's time had a p99 of 4 to 9 s, against the median's 147 ms. At 6.25 Mpps the longest delay was 61 s, and they shed packets.
After a domain's cut at 3 Mpps, four gateways stayed 20 to 29 s behind although the others had recovered in 3 s, and one of them lost no time at all. Their delay fell by under 1 s per second.

**Cause.** Not established. Late packets wait in the gateway's queue (p99 2 s) and on its link (p99 178 ms), and not in the cluster. A gateway's spacing stayed below 31 ms, because `FrameSpacer` sees only the time of its own sends,
and not that of the tunnel, which carries 20,000 packets/s. Whether the tunnel or the credit then limits the rate was not measured.

**One cause, found in the model and fixed.** `ClusterCredit`'s rate is a mean over the thread's pauses, and unused credit expired after one pacing step. So a thread had that rate only while it ran.
With 58% of its time lost in pauses of 58 ms on average, and a load of 70% of the rest, it dropped about a quarter of its packets; without any credit it dropped none. The credit of a pause now lasts until it is used,
or until the cluster reports a queue or stalls. `DescheduledThreadTest` runs the first two seeds. Four of five drop nothing, and the third still sheds after pauses of about 0.5 s.
Keeping all credit while the uplink is not full gained nothing, because the stream's window fills after each pause. Keeping only that of pauses within a backlog still shed in two seeds of five.
Its cost: after a pause in a flood, others can wait for that long again inside the cluster.

This needs a high rate per partition: with 8 partitions the model dropped nothing even before. So it probably does not explain the run above, which was not repeated.

**To reproduce,** on each of the 500 machines, with its own `--role` and `--index`:

```sh
python3 -m gateway_site --hosts 441 --edges 55 --partitions 432 --udp-timeout 1h --duration 15 --rate 1500000 3000000 4500000 6250000 6250000 ...
```

Compare the least, the median and the largest p99 in the summary.
[On 60 machines](../time-breakdown-through-gateways.md#after-frame-spacing), `--hosts 42 --edges 14 --rate 560000 700000` shows it too, if an edge loses half of its time.
