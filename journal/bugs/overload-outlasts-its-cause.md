# An overload outlasts its cause, and jitter throttles a rising load

**Found by** a model-run test through gateways on 60 machines, and by the model in `tests/unit/edge/shared_host_model.h`.

**Symptom.** After 10 s each at 1.2 and 1.4 times the capacity and a fall to 40%, packets still waited 17 s in the second 10 s.
That run had three gateways, 42 partitions and round trips of 4 to 10 ms. Its cluster forwarded 70,000 to 100,000 packets/s during the overload, where 0.2.0 forwarded 80,000 to 130,000.

**Cause and fix.** A backlog drains at the spare capacity, so whatever lowers the capacity prolongs it. `ClusterCredit` had four such faults.

| Fault | Fix | In the model, before and after |
| --- | --- | --- |
| Pacing granted a little credit at each poll, and each release became a frame. So batches were smallest in an overload | The credit comes in whole steps, four per limit | With a cost of 100 µs per batch, an overload gets 60% of the capacity; over 90% |
| The highest rate was forgotten after 0.5 s, and an excess halved the rate after 0.5 s. On a long path that is shorter than one correction | Both times grow with the round trip | With a latency of 150 ms and 14 edges, packets 5 s after an overload wait up to 0.8 s longer than without credit; 0.02 s |
| A mean over four frames kept the rate from doubling | A backlog without a bottleneck uses the latest sample, from a round trip of 20 ms on | At that latency a cold start at half the capacity adds 0.8 s; 0.5 s |
| A descheduled leader reports a wait like a full uplink, which lowers the least credit 25-fold | A wait within the frame spacing does not count | A sevenfold rise of the load adds up to 335 ms; 63 ms |

The second and third fix were measured together.

**Test.** `SharedHostTest` and `CostlyBatchTest` compare with the same run without credit. Six of their 37 cases fail without the fixes.
They include steady loads of 50 to 90% on hosts that lose 20% of their time, and a failover of 400 ms at 70%, after which no packet waits for 1 s.

**Cost.** In an overload a packet waits for up to one more step: 1.5 ms in a quiet cluster.

**What remains.** The gateway sheds an overload only after 10 s or at 256 MiB, so such a backlog still needs its time: 6 s of work take 10 s at 40% load.
An earlier timeout would lose the packets of a slow node that is about to be replaced. Edges get unequal rates in an overload, so one can still be 1.6 s behind when the sum should have drained (1.2 s before).

On real processes with an instance that limited the rate, one pair of runs offered 110,000 and 130,000 packets/s for 10 s each, and then 36,000. With these fixes and frame spacing, the overload forwarded
about 78,000 packets/s, and its backlog had drained after 20 s. Before, it forwarded 64,000, and after 20 s over 400,000 packets still waited. Waits reached 20 s, because gaps of over 0.5 s count as stalls.

Unequal rates also show while a partition runs at 98% after a stall: the worst of 14 edges waits 1.7 to 2.6 s longer than without credit. On 60 machines, one gateway reached 5.5 s where the median one had 1.8.
Protecting the earlier load from the two ways of lowering the rate gained nothing. Adding a quarter of an edge's own wait to its limit gave 0.5 to 1.0 s, but a flood would then queue for seconds inside the cluster.
A credit that the leader divides would do both. `SharedHostKnownIssueTest` expects the unequal waits.
