# Dividing one machine's CPUs

All figures are single trials of 2 to 5 s on 32 vCPUs of shared Zen 3 hosts, with encrypted links and a 1,500 B MTU. The hosts differed by up to 40% in
time per packet, so compare only within a table.

## `operator`

It held 1.5 Mpps and failed 3.5, and I suspected a defect. It was the cipher: all 797 B of a packet pass it six times, five of them on the leaders' CPUs.

| Cipher | Mpps | p99, ms | Instance; store nodes; generator, ns per packet |
| --- | --- | --- | --- |
| GCM | 3.0 | 5.5 | 1,679; 2,741; 1,112 |
| GCM | 3.5 | 66 | 1,761; 2,605; 1,061 |
| [OCB](link-encryption.md#from-gcm-to-ocb) | 3.0 | 3.4 | 1,591; 2,093; 936 |
| OCB | 4.0 | 3.8 | 1,577; 1,819; 852 |

A leader's CPU still costs 1.7 times an instance's, so the default is now 18 leaders and 12 instances, which by arithmetic carry 20% more than 15 and 15.
On a slower host, 4.0 Mpps collapsed with 15 and 15 and had a p99 of 11 ms with 18 and 12. But that host withheld 3.5% and 0.5% of the time, so the pair proves little.

Beyond saturation a store node's cost rose from 2,565 to between 2,800 and 4,700 ns. I infer that the backlog exceeds the 4 MiB by which a deferred follower may lag, so that
it gets the payload too, and that buffers leave the cache. That is not repaired.

## `shared`

Two defects were found, and one cost remains.

| Finding | Evidence | Remedy |
| --- | --- | --- |
| No prefetch covered a source's answer counts | A third of the shards' execution: 72 ns per operation on three replicas | A prefetch: 19 ns |
| Nine `--shards-only` nodes put three shards on one replica set, whose every node then executed all operations | Six nodes were idle | A set for each shard of a function |
| The hot shard's leader | It is 93% busy at 8 million operations/s, its followers 66%, and the partitions' CPUs 60% | None |

| Layout | p99 at 4 million/s, ms | At 6 | At 8 | At 10 |
| --- | --- | --- | --- | --- |
| 2 shards, one of them beside partitions; 4 generator threads | 3.2 | 11 | 23, 33 | 493 |
| 2 shards on 6 CPUs; each partition's three processes on one | 2.9 | | 79 | 440 |
| **3 shards on 9 CPUs; the same** | 2.9 | **3.1** | 6.1 to 7.3 | 10, 15 |

Flush intervals of 1.2 and 1.8 ms made no difference. The hot shard has 53% of the operations. Executing one takes a replica about 90 ns, which is 38% of a CPU at 8 million/s; the
rest of its leader's time is 14,000 requests/s with four messages each. 15 million/s would need 72% for the execution alone. A fourth shard has no CPUs, and would
lower that share only to 47%. So the target needs the operations of a hot key to be combined, which `shared-operations.md` bounds at 30%, or faster CPUs.

## The generator's queue

When a stall filled an edge's window, its packets passed the fair queue. That took the generator from 1,070 to between 1,900 and 3,300 ns per packet: a copy, an
allocation, two hash tables and three parses. On a CPU that was 80% busy with it and its leader, the backlog then never ended: at 3.2 Mpps, with 10% of the time withheld, the median was 608 ms.

| Option | Result |
| --- | --- |
| A queue of 2,048 packets instead of 16,384, which stays in the cache | 2,678 ns: no gain |
| **Without an overload, packets stay due while the window is full** | Chosen for a thread on a leader's CPU. A real gateway pays for its queue on a CPU of its own |

So `mobile` on one machine measures the queue only with `--overload`.
