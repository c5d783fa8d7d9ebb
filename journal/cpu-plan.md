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
On a quiet host, the optimized build of dd680369 held 5.0 Mpps with 18 and 12.

Beyond saturation a store node's cost rose from 2,565 to between 2,800 and 4,700 ns. I infer that the backlog exceeds the 4 MiB by which a deferred follower may lag, so that
it gets the payload too, and that buffers leave the cache. That is not repaired. On three leaders, an overload of 30% kept its backlog in the generator, and neither the bytes per packet (2,630) nor
the cost changed when the lag and the second follower's hedge were unlimited. So the rise needs a backlog inside the cluster, which a gateway's credit window prevents, and this workload's capture clock has none.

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

On a quiet host, the optimized build of dd680369 held 10 million/s at a p99 of 4.3 ms, and no higher rate was tried. The rest of this section is for the slower host.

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

## The rules as implemented at commit deb23283

The defaults follow the core count of the affinity mask. From 14 cores, each instance gets a CPU, and so does each leader
with its generator thread. Each has two partitions, which two others take over in a failure. Two CPUs remain for the shards and the control plane.
Other counts get that plan too, if the store nodes beyond the last three divide the partitions evenly. From 32 cores, `shared` gives each store node a CPU, and puts the instances on the leaders'.

| Option | On 8 cores | On 32 cores | On 32 with `--layout separate` |
| --- | --- | --- | --- |
| `--store-nodes N` | 3 | 18; 21 for `operator`, 30 for `shared` | 15; 9 for `small` and `connections` |
| `--hosts N` | 3 | 3 | 3 |
| `--partitions N` | 12; 20 for `shared` | 30; 36 for `operator`, 20 for `shared` | 3 fewer than store nodes |
| `--instances [FUNCTION=]N` | 4; 20 for `shared` | 15; 12 for `operator`, 20 for `shared` | 4; 6 for the IDS, and for the NAT in `connections` |
| `--shards N` | 1 | 1; 3 for `shared` | 1 |
| `--threads N` | 1 | One per leader | 4 |

`--layout` defaults to `combined`, which is one [segment](../docs/configuration.md#segments), unless `--instances` names a
function. `--config` excludes it and the first five options.

| Option | Default |
| --- | --- |
| `--pin` | Processes are pinned only if there are enough CPUs |
| `--busy-poll TIME` | `2ms` with enough CPUs, otherwise `0s` |
| `--flush-interval TIME` | With enough CPUs, it grows with the rate, from `200us` to `2ms` at 200,000 packets/s per leader, whose partitions take turns; to `1.2ms` with one partition per leader, or other plans. Otherwise `500us` |
| `--max-datagram BYTES` | 65507, or 1472 for `mobile`; 1 sends each packet alone |
| `--no-payload-bypass` | [Waived payload](../docs/architecture.md#payload-bypass) stays in the generator |
| `--log-dir DIR` | The nodes' logs are discarded |
