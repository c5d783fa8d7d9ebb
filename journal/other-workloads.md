# What limits `small`, `connections` and `shared`

## The problem

All three missed their targets, and in each the busiest process was a store node. The changes below
lower the latency at a given rate. **All three targets are still missed**: one search each then gave 6.70 Mpps,
555,000 flows/s and 9.29 million operations/s (`final-measurements.md`).

Figures are from 32 Zen 3 vCPUs, in verified runs with trials of 1 to 3 s. Latencies are p50/p99 in ms.
An asterisk marks a host that withheld 1% of the CPU time or more.

## Profiles

From `perf record -a -g -e cpu-clock` at commit 953e4ef, in ns per packet, without `epoll` and `sched_yield`.
Sampling itself adds up to a sixth to a role. *Kernel* excludes the sockets' copies.

| `small`, 6 Mpps | Kernel | Copies | User | Largest user items |
| --- | --- | --- | --- | --- |
| Generator | 40 | 18 | 181 | Planning trains 21, checksums 15 |
| Store nodes | 525 | 93 | 541 | Prefetching and writing rows 130, `memmove` 50 |
| NAT | 49 | 11 | 211 | Prefetching rows 44 |
| Scan detector | 89 | 11 | 190 | Flow lookups and updates 31 |
| Rate limiter | 78 | 14 | 230 | `process_packet` 50 |
| IDS | 54 | 15 | 373 | Flow lookups 26 |

| `connections`, 3.7 Mpps | Kernel | Copies | User | Largest user items |
| --- | --- | --- | --- | --- |
| Generator | 85 | 34 | 229 | Planning flows 34 |
| Store nodes | 900, of it page faults 106 | 151 | 1,074 | Prefetching and writing rows 368, the shard's sources 90, `memmove` 85 |
| NAT | 83 | 16 | 549 | Prefetching rows 84, the standby's deltas 47 |
| Scan detector | 139 | 19 | 368 | Timers 58 |
| Rate limiter | 72 | 13 | 243 | `process_packet` 69 |
| IDS | 225, of it page faults 141 | 27 | 492 | Flow lookups 34 |

| `shared`, 8 million/s | Kernel | Copies | User | Largest user items |
| --- | --- | --- | --- | --- |
| Generator | 46 | 12 | 133 | Planning attempts 24 |
| Store nodes | 349 | 55 | 496 | Executing operations on three replicas, about 190 |
| Of them, the hot shard's leader | 47 | 5 | 70 | Executing operations, about 40 |
| Scan detector | 120 | 18 | 386 | `update_flow` 60 |

The largest item is the same in all three: the store nodes' sends, at 402, 586 and 253 ns. Their cost is per
batch, not per packet. No user symbol has over 4% of a workload's sum.

The store nodes were also unevenly loaded. I expected a shard leader to be the busiest, which held for two:

| Workload | Busiest store nodes | The others |
| --- | --- | --- |
| `small` | A shard leader that also held three partitions' replicas, 93%; then the replica set with six partitions, 82 to 89% | 55 to 79% |
| `connections` | The replica set with six partitions, 94% to saturated | 70 to 91% |
| `shared` | The two shard leaders, which also held partitions, 91 and 98% | Six nodes at 20% |

## Floors

These are estimates, in ns per packet, of the work that the design cannot omit.

| | `small` | `connections` | `shared` | Source |
| --- | --- | --- | --- | --- |
| Generator, parser and functions | 1,020 | 1,280 | 480 | One run of `--in-process` on another, busy machine, so probably too high. For `shared` that run had 680; the table takes its function and shard from `shared-operations.md` |
| Copies | 160 | 260 | 85 | The profiles |
| Writing rows on three replicas | 130 | 370 | 45 | The profiles |
| Messages | 110 | 190 | 320 | 22, 22 and 16 per batch at 10 µs (`roofline.md`); one batch per partition and millisecond at the target rate |
| **Floor** | 1,420 | 2,100 | 930 | |
| Busy time with the new layouts, three runs | 1,740 to 1,860 | 3,260 to 3,440 | 1,120 to 1,220 | At 8, 4.3 and 10 Mpps; most with the batch limit below |
| Distance from the floor | 1.3 times | 1.6 times | 1.25 times | |
| The target allows, with 32 vCPUs always busy | 2,670 | 4,570 | 3,200 | A connection has 7 packets |
| With 31 vCPUs at 75%, where the p99 passes 5 ms | 1,940 | 3,320 | 2,330 | |

`small` and `connections` thus need an almost even load on all CPUs. `shared` has CPU time to spare.

## The change: a replica set for the shards alone

Each row has three alternating runs, with seeds 71 to 73. The layout of `operator` is unchanged.

| Workload and rate | Layout | Runs | Store nodes, ns per packet |
| --- | --- | --- | --- |
| `small`, 8 Mpps | 12 partitions on 9 store nodes | 3.39/7.60; 3.21/7.11; 3.18/6.68 | 724, 715, 737 |
| | **6 partitions** | 2.79/10.2\*; 2.24/6.42; 2.15/3.75 | 588, 571, 698 |
| `connections`, 614,000 flows/s, first 3 s | 12 partitions, 4 IDS instances | 2.49/4.49; 2.77/5.93; 2.75/5.37 | |
| | **6 partitions, 6 IDS instances** | 1.75/3.34; 1.63/3.62; 1.60/3.31 | |
| The same runs after 14 s | 12 partitions, 4 IDS instances | 5.18/23.7; 3.31/8.32; 4.26/9.31 | 1,259, 1,396, 1,386 |
| | **6 partitions, 6 IDS instances** | 3.90/7.86; 3.49/7.24; 2.57/5.05 | 1,034, 1,061, 1,049 |
| `shared`, 6 million/s | 15 store nodes | 4.36/41.4\*; 1.53/3.80; 2.11/4.78 | |
| | **24 store nodes** | 1.88/2.83; 1.70/2.56; 1.60/2.41 | |
| `shared`, 10 million/s | 15 store nodes | 35.1/88.1\*; 2.74/7.34; 5.80/16.3 | 724\*, 591, 632 |
| | **24 store nodes** | 3.00/7.21; 3.26/4.72; 3.34/4.85 | 572, 501, 548 |

The last column is from each run's last trial, which in most runs of the new layouts and of `shared` had the batch limit.

Half as many partitions send half as many batches. In `shared`, 18 of the 24 store nodes are under 20%
busy, so they share CPUs with the instances. `connections` gets slower during its first 14 s, as ended
flows begin to expire, and four IDS instances then reach 90%: short trials overstate its rate. Its two changes
were not measured apart.

An earlier change had taken `small` and `connections` from 15 store nodes to 9, because their instances shared
CPUs while the store nodes idled. For `small`, p99 at 6, 7 and 8 Mpps went from 7.5, 42 and 143 ms to 2.7, 3.9
and 4.9. For `connections`, which also got six NAT instances, p99 at 500,000 and about 650,000 flows/s went
from 25 and 112 ms to 7.7 and 5.7 to 8.0.

## What limits the rate now

- **`small`**: at 8 Mpps the busiest process of every function is at 51 to 66%, and that of the store nodes at 66 to
  82%. A batch passes them in series, and the pacer enlarges batches as the latency grows, which adds latency.
  With six instances of each function, 10 Mpps was carried at 9.70/15.7.
- **`connections`**: row changes. At 614,000 flows/s the busiest store node is at 69 to 75%, the IDS at 60 to 63% and
  the NAT at 55 to 58%. The target would saturate the first two.
- **`shared`**: the hot shard's leader, one thread at 97 to 99%, which splits its time between operations and
  messages. With *k* batches in flight from each of 20 partitions, the latency there is 20 *k* times the cost of
  one request. Halving *k* once took p99 at 6, 8 and 10 million operations/s from 7.6, 10.4 and 10.9 ms to 3.8, 6.1 and
  7.3, so the pacer derives *k* from the chain's length. Combining the operations of one key would relieve this node, and is not built.

## Not kept

These switches alternated within one cluster. The second line of each cell is the control.

| Switch | `small` | `connections` | `shared`, 24 store nodes, 10 million/s |
| --- | --- | --- | --- |
| The batch limit: no pacing from 512 records (commit 7cacb0b) | 2.28/4.75\*; 1.95/6.03; 2.07/3.33<br>2.79/10.2\*; 2.24/6.42; 2.15/3.75 | 3.23/8.36; 3.05/6.82; 3.05/5.80<br>3.90/7.86; 3.49/7.24; 2.57/5.05 | 2.44/8.00; 5.37/12.0; 3.52/5.18; for 20 s 3.85/13.4<br>3.00/7.21; 3.26/4.72; 3.34/4.85 |
| The same from 1,024 records | 2.77/7.05\*; 2.11/3.83; 2.04/7.11 | | 3.15/7.31; 3.33/5.41; 3.41/5.05 |

The limit of 512 helps `small`, hurts `shared`, and leaves `operator` alone: p99 at 4.4 Mpps was 3.00, 3.47 and 3.75
against 3.65, 3.13 and 3.54. With 15 store nodes `shared` had 157/283\*, 3.88/30.8 and 2.13/4.36 with it.

The next table has p99 values, with 12 partitions for the first two workloads.

| Switch | `small`, 6.5 Mpps\* | `connections`, 4 Mpps\* | `shared`, 10 million/s |
| --- | --- | --- | --- |
| None | 5.57, 3.80, 3.87 | 4.13, 7.05, 11.0 | 7.01, 7.37 |
| 1.5 times the pacing interval | 3.69, 4.00, 3.56 | 3.85, 6.00, 89.1 | |
| One append in flight per follower of a shard | 4.29, 4.26, 3.82 | 21.5, 12.3, 11.5 | 6.91, 6.52 |
| The same for all groups | 4.72, 4.03, 3.93 | | |
| Four times the minimum hedge delay | 3.75, 4.72, 3.80 | 5.80, 7.21, 10.4 | 6.82, 6.13 |
| Pacing, shards' appends and hedge delay together | 3.52, 3.67, 3.87 | | |
| Lending pages from 120 kB instead of 24 | 4.15, 3.31, 3.67 | | |

With 6 partitions at 8.5 Mpps, `small` had 4.55, 8.39 and 4.69. The longer pacing interval made that 12.7, 13.6 and
16.7, and the lending threshold 4.95, 13.0 and 7.27.

Other layouts ran once each:

| Workload | Layout | Mpps: latency |
| --- | --- | --- |
| `small` | 8 partitions, 8 IDS instances, 2 generator threads\* | 6.5: 2.59/4.95; 7.5: 2.93/6.72 |
| | 6 partitions, 3 threads\* | 6.5: 1.59/2.59; 7.5: 1.95/3.54 |
| | The same with 6 instances of each function\* | 6.5: 1.64/2.52; 7.5: 1.84/3.05 |
| | 12 partitions, 15 store nodes, 3 threads | 8.5: 3.01/10.7; 10: 36/178 |
| `connections`, first 8 s | 8 partitions, 8 NAT instances, 2 threads\* | 4: 2.24/11.7; 4.6: 2.54/12.3 |
| | 6 partitions, 6 instances of each function, 3 threads | 4.6: 1.61/3.39; 5.3: 2.57/4.26; 6: 11/608 |
| | 12 partitions, 15 store nodes, 2 threads. The best, but with the four IDS instances that saturate later | 4.6: 1.52/2.87; 5.3: 1.73/3.51; 6: 11/69 |
| | The same with 6 IDS instances and 3 threads | 4.6: 1.53/2.87; 5.3: 2.65/5.60; 6: 28/323, with a false failover |
| `shared` | 9 store nodes | 8: 5.11/15.4; 10: 11.4/38.0 |
| | 15 store nodes | 8: 2.01/6.72; 10: 2.90/14.1; 12: 11.1/40.4 |
| | 24 store nodes | 8: 3.08/4.55; 10: 4.82/7.01; 12, ten seconds later: 2.28/4.26, unexplained |
| | The same\* | 8: 8.0/96; 10: from 4.11/11.6 to 422/1,124 |
| | 24 store nodes, store node *i* on the CPU of instance *i* | 8: 1.70/3.56; 10: 2.98/6.19; 12: 3.08/8.78 |
| | 24 store nodes, 3 shards\* | 8: 2.97/6.91; 10: 4.65/7.47; 12: 9.18/15.9 |
| | 27 store nodes, 21 partitions, 4 shards\* | 8: 3.31/58; 10: 275/659 |

In earlier runs of `shared`, two shards were better than one, three or four, because each batch sends a request to
every shard. A longer fixed interval in the generator helped only up to 6 million operations/s.
