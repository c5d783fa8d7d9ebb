# What limits one machine

All figures are from 32 Zen 3 vCPUs unless stated; trials lasted 2.5 to 6 s, one run each. Runs in which the
host withheld over 1% of the CPU time are left out: at 10% every configuration collapsed at 4 Mpps.

## Cost per packet against the floor

The floor is an estimate. It counts only work that the design cannot omit, at the speeds measured on these machines: a copy
between cores at about 5.5 GB/s (0.15 µs for 800 B), a 64 kB TCP segment at 12 µs (0.15 µs per packet),
and the functions' time with `--in-process`, which is 0.7 µs on Zen 5. The counters of cycles and cache misses
are not available in these virtual machines, so time stands for them.

| Role | Payload copies | Segments | System calls per batch | Floor | Measured at 4.6 Mpps |
| --- | --- | --- | --- | --- | --- |
| Generator | Write, clear, copy, hash | 1 | 5 | 0.6 µs | 0.8 µs |
| Store nodes | Leader 2, follower 1 | 2 | About 25 | 0.9 µs with the deltas | 1.9 µs |
| IDS | 1, and the scan | | 4 | 0.5 µs | 0.8 µs |
| Three other functions | | | 3 to 5 each | 0.4 µs | 1.0 µs |
| Sum | | | | 2.4 µs | 4.5 µs |

The target allows 5.1 µs with every vCPU always busy. The difference between the last two columns is
messages, standbys, and caches that the kernel's work keeps cold. Messages can be made cheaper only with
larger batches, and that is where the latency limit binds.

## Latency, not throughput, is the limit

With six generator threads the cluster carried 6.0 Mpps at a median of 3.9 to 4.2 ms, with a p99 of 13 to
27 ms. Timing each step of one partition at 4.6 Mpps gave these medians and 98th percentiles, in ms:

| CPU layout | Stamp | NAT | Scan detector | Rate limiter | IDS | Commit | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 generator threads, 94% busy; a CPU per shard node | 0.09, 0.23 | 0.13, 0.46 | 0.22, 0.72 | 0.31, 0.80 | 0.22, 0.74 | 0.06, 0.20 | 3.7 |
| 6 threads; both shard leaders on one CPU | 0.10, 0.25 | 0.16, 0.39 | 0.44, 0.93 | 0.44, 1.35 | 0.42, 1.33 | 0.09, 0.25 | 5.4 |

A batch waits in about twenty queues in series. Each is 60 to 75% busy at that rate, and the p99 passes 5 ms
when they reach about 75%. Every role gets there together, so moving a CPU only moves the queue. Three
layouts with six generator threads were tried; the best run had a p99 of 4.0 ms at 4.6 Mpps and 7.3 ms at 5.2,
and the others were worse than the default. Meeting 6.25 Mpps needs about a quarter less time in every role.

## Candidates

| Candidate | State |
| --- | --- |
| One write per peer, polling, lent pages, huge pages, prefetch, compact rows, few peers | Built; see their entries |
| Not sending payload back, or to the second follower | Built: `releasing-actions.md`, `thrifty-replication.md` |
| UDP between nodes | A microbenchmark only: 30% cheaper for small messages, 10 to 20% for large ones (`polling.md`) |
| Splicing into the edge's UDP socket | Not built. Estimated at 17% of the generator, which is the first role to saturate |
| Instance-to-instance forwarding; io_uring | Not built. Estimated at 5% and 2% of the store nodes |
| Combining shared operations | Not built. A shard's leader is bound by messages |

## The other workloads

`small` and `connections` were limited by instances that shared CPUs, while the store nodes idled. With 9
store nodes instead of 15, every instance has a CPU. For `small`, p99 at 6, 7 and 8 Mpps went from 7.5, 42 and
143 ms to 2.7, 3.9 and 4.9. For `connections`, which also got six NAT instances, p99 at 500,000 and about
650,000 flows/s went from 25 and 112 ms to 7.7 and 5.7 to 8.0.

In `shared` the shard leaders were 95 to 98% busy at any rate. With *k* batches in flight from each of 20
partitions, the latency at such a node is 20 *k* times the cost of one request. Halving *k* took p99 at 6, 8 and
10 million operations/s from 7.6, 10.4 and 10.9 ms to 3.8, 6.1 and 7.3. The pacer now derives *k* from the
chain's length. A longer fixed interval in the generator helped only up to 6 million. Two shards were better
than one, three or four, because each batch sends a request to every shard.
