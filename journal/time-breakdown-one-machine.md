# Where the time of the main job goes, on one machine

The job is `bench --workload mobile` at full size: 4 million flows, 30 partitions, 18 store nodes and 15 instances, on 32 vCPUs of a shared Zen 3 host.
It is a stream, so "how long it took" is the time per packet, and the phases are those of a batch. Each figure is from one run.

## Before the changes

### Time and limit

| Busy ns per packet | Instances | Store nodes | Generator | Sum | Rate on 30 CPUs that are 85% busy |
| --- | --- | --- | --- | --- | --- |
| Commit b1cef68a at 3.6 Mpps, under `perf` | 2,915 | 1,958 | 1,049 | 5,922 | 4.3 Mpps |
| The limit | 690 | 590 | 350 | 1,630 | 15.6 Mpps |

[The roofline](roofline.md) counts the limit: the bytes that the design must encrypt and copy, its messages and its cache misses, each at the best speed measured on this CPU.

### Shares of the CPUs' time

These are `perf record -e cpu-clock -g` samples of that run. A process that waits polls, so waiting is sampled too.

| CPUs | Computing | Encrypting | In sockets | On disk | Waiting | For what |
| --- | --- | --- | --- | --- | --- | --- |
| 15 with an instance | 65% | 4% | 5% | | 26% | The next batch. A wait for a shard blocks only its partition |
| 15 with a store node and a generator thread | 44% | 17% | 22% | Under 1% | 17% | The next flush, a follower's answer or a result |
| 1 with the shards' three nodes | 7% | 0% | 12% | Under 1% | 81% | Requests: 1,350 operations/s |

### Phases of a batch

The summary's `phases`, in µs, for the oldest packet of each batch. This is commit 4c23d067, with the new cipher, at 4.4 Mpps. That is just above what this host held: it withheld 0.7% of the CPU time.

| Phase | Median | p90 | p99 | Longest | Mean in the batches above 5 ms |
| --- | --- | --- | --- | --- | --- |
| At the edge, with its flush interval of 2 ms | 2,228 | 2,490 | 2,752 | 6,280 | 2,235 |
| Gather | 61 | 147 | 2,359 | 6,733 | 303 |
| Stamp | 311 | 753 | 1,441 | 4,930 | 548 |
| Dispatch, with the instance's queue | 524 | 2,031 | 6,291 | 19,483 | **1,927** |
| Process | 720 | 1,015 | 2,490 | 9,855 | 993 |
| Shards | 0 | 0 | 1,703 | 13,835 | 171 |
| Commit | 376 | 884 | 1,572 | 4,447 | 673 |
| Release, with the disk | 0 | 1 | 9 | 16,264 | 45 |
| The edge's link, both ways | 172 | 311 | 557 | 3,772 | 174 |
| Whole | 4,718 | 7,077 | 15,204 | 43,891 | 7,073 |

### Why the last ones were last

**Requests** waited for others: half of a late batch's time in the cluster was in its instance's queue. Few batches wait for the disk or a shard, but those waits reach 16 ms.

**Processes** had more work. The instances were 81 to 96% busy, and the leaders' CPUs 74 to 91%. Partitions differ by ±8% in packets, because subscribers do, and five
of the 30 had 39% of the late packets. No process failed, and nothing moved.

So the machines were busy, and each must get less to do.
