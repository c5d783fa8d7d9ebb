# The throughput of shared operations

## The problem

The target is 10 million exactly-once operations/s on 32 cores. `bench --workload shared` held 1.86
million at p99 ≤ 5 ms, and `scripts/scenario hot-keys` printed 471,000. A shard was believed to cost
140 to 190 ns per operation and replica. That would limit one shard to about 6 million, so my first
guess was that the hot shard is the bottleneck, and that the fix is to combine operations on one key.
That was half right: the shard is a small part of the CPU time, but its node saturates first.

All figures here are from 16 vCPUs (Zen 5) that builds kept saturated. The same binary varied by up to
70% between runs, and a cluster of 26 processes once got 2.3 cores in total. So I compared CPU time, and
have no figure for the highest rate at the latency limit.

## Where an operation's time goes

In this workload every operation is also a packet, which is stamped, replicated, dispatched, committed
and released, and which inserts or changes a flow row on five nodes.

A temporary program applied prepared log entries to a `ShardState`, with the workload's operations and
100,000 sources. The table has the tenth percentile of 300 rounds.

| Keys | Operations per request | ns per operation |
| --- | --- | --- |
| Zipf, the hottest near 30% | 250; 50; 10 | 51; 52; 72 |
| Uniform | 250 | 83 |
| Almost all on one key | 250 | 65 |

With warm caches one shard thus executes about 19 million operations/s, and a hot key costs little
extra. In a small cluster with batches of 250 packets, the shard's functions had about 15% of
the store nodes' samples, and the kernel had 53%. The largest single items were in the instances:
`find_row` and `TimerQueue::schedule` together had 16% of all samples of a full-size run.

## Roofline

The target allows 3,200 ns per operation on 32 cores.

| Part | ns per operation | Source |
| --- | --- | --- |
| The shard, on three replicas | 150 | Measured above |
| The function, without the shard | 250 | `--in-process` after the changes, less 50 |
| Sending the operation's 31 B over three TCP hops | 70 | At 0.74 core-s/GB |
| Everything, in the small cluster | 2,700 | Generator 340, instances 1,020, store nodes 1,320. One run, before the packet path was reworked |

The operations themselves thus need under 5 cores at the target. The rest is the packet path, and most
of that is per message, not per operation. Each batch costs one request and one reply for each shard,
so more shards add messages.

## Changes

The scan detector's time per operation with `--in-process --workload shared --threads 1 --partitions
20`, in two series of three alternating runs. Each row includes the one above.

| Change | ns per operation | Median |
| --- | --- | --- |
| Before | 695, 474, 494; 808, 779, 559 | 627 |
| Prefetch the table of remote flows | 415, 346, 473; 412, 452, 468 | 434 |
| Insert timer deadlines in prefetched groups | 374, 271, 314; 415, 317, 359 | 338 |

The scan detector prefetched remote flows only for packets that a NAT had dropped, which is right for
IPv4 behind a NAT, and left two serial cache misses per packet everywhere else. A timer for a reused
slot had two more: one for its position, and one for the heap entry. The heap has since been replaced,
and that version measured 374, 308 and 294 in the second series.

**Resends.** An overloaded run executed 7.5 million operations and suppressed 24 million repeats. It
also had 127 failovers, but a run of the hot-keys capture with none still repeated 100,000 of 600,000.
After 200 ms without a reply an instance sent all its unanswered requests again, and the shard
replicates a repeat like any other request, so a slow shard got more work. Now a timeout repeats only
the oldest request. The shard answers in order, so that reply shows whether the others were lost. With
the link to the shard blocked for 1 s in the simulator, the repeats fell from 252 requests to 3. On
real processes the noise hid any difference.

## Not kept

| Attempt | Result |
| --- | --- |
| Skip the prefetch if the key equals the previous one | At best 49 to 46 ns in the shard, and slower in two of three noisy runs |
| Inline the handler lookup and the time check | At best 49 to 47 ns |
| No prefetch in the shard, as a control | 90 to 110 ns with Zipf keys, and 300 to 440 ns with uniform ones. The existing prefetch stays |
| 1, 2 or 4 shards in the small cluster, at 400,000/s | The store nodes' medians were 2,195, 2,337 and 2,295 ns, within the noise. The default stays |
| Combine the operations of one key | Not built. Even a free shard would save only 150 of 2,700 ns, and the function API would need a merge rule for each operation. But see the next section |
| A 4-byte time in the operation's header | Not built. It would save about 9 ns |

## The bottleneck is the hot shard's node

From the figures above I concluded that the shard is not the limit, and first wrote that here. Then
about 12 of the vCPUs became idle, and overloading a cluster showed otherwise. These are single runs at
commit c0befbc, with `--rate 8000000 --threads 4 --flush-interval 2ms --store-nodes 9`, and no latency limit.

| Shards | Operations/s | Busiest store node | Busiest instance |
| --- | --- | --- | --- |
| 1 | 3.0 million | 95% | 18% |
| 2 | 3.0 million, with 7 failovers | 91% | 35% |
| 4 | 4.7 million | 99% | 26% |

The store nodes averaged 35 to 57%. In a profile at 3.5 million/s with one shard, the shard's followers
had 1.7 times the samples of the other store nodes, and its leader 2.1 times. That is about 105 ns per
operation for a node's partitions, and 70 or 110 ns more for the shard. Placement gives the nodes of a
shard as many partitions as any others, so they reach 100% while the rest are half idle.

Alone on its nodes, one shard would by that estimate take about 9 million operations/s, and the hottest
of four, with about half of the operations, would be enough for the target. The next step is therefore
placement that weighs a shard by its load. It is not built. Combining would relieve the same nodes.

## The hot-keys scenario

Its figure measured something else. The capture is 600,000 packets, sent as one burst into a cluster
that has just started, by one thread, and with three store nodes. Clearing new pages was the largest
item in the store nodes (19%) and in the replayer (10%), and the second largest in the instances. A
longer capture would take minutes in the Python checker. The scenario therefore keeps that part for its
independent check of the counts, and then takes its rate from the benchmark's generator, on the same
number of partitions, instances and shards. With about 11 idle vCPUs, three runs of that part achieved
2.99, 2.98 and 2.99 of the 3 million operations/s that it offers, on 7.3 to 7.9 cores, with no loss and
no failover, and were verified. Their p99 latencies were 53, 68 and 179 ms.

## An upper bound for combining

With the shards alone on their nodes, a search ends at 9.29 million operations/s, and the hot shard's leader is the limit.
To bound what combining could gain, a throwaway switch made `ShardExecutor::find_handler` return nothing, so that operations
were still sent, logged and answered, but not executed. Its answers are wrong by design, and the control runs timed
out during their verification. Three alternating runs of 3 s on 32 Zen 3 vCPUs gave these p99 values in ms:

| Million operations/s | Executed | Not executed |
| --- | --- | --- |
| 10 | 9.63, 8.65, 9.11 | 4.39, 3.57, 4.98 |
| 12 | 26.7, 37.0, 47.5 | 4.82, 4.59, 6.75 |

So I was wrong to dismiss combining by its share of all CPU time: free execution gains about 30% in this workload, and
a third of that would meet the target. **This candidate is not exhausted.** An exact version would gain much less than the bound,
because each attempt has its own ID, time and verdict, and only the lookups and refreshes of a hot source can be shared. It is not built.

## The rules as implemented at commit deb23283

A request holds the operations of one partition, phase and batch, and the number of earlier
operations from that partition and phase. The shard logs every request and decides when it applies
it: it executes the next one, refuses one that follows a gap, and answers a repeat from its result
log. That log is trimmed at the partition's committed checkpoint. A repeat with other bytes shows that
the function is not deterministic, and halts the partition. The leader logs the alarm of a halt or a
suspension, so `status` keeps it until that batch commits, whoever leads.

An instance resends its unanswered requests when the shard has a new leader or reports a gap. After a
timeout it repeats only the oldest, so a slow shard does not get its backlog twice. While a shard's
round trip exceeds 4 ms, its clients space their writes.

A reply also names the shard's generation. After a `recover` of the shard, the partition starts a new
[recovery epoch](../docs/guarantees.md#after-recover), so one batch never has results of two generations.

Each reply carries the request's position in the shard's order. The positions reach the partition's
event log, from which the verifier rebuilds each shard's order.
