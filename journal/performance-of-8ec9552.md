# Performance of the first release

This was the manual's page at commit 8ec9552.

The figures are for commit e4c2f76, on virtual machines with 32 vCPUs (AMD EPYC, Zen 3) on shared
hosts. The generator, 15 store nodes and 18 instances run on one machine as separate processes on
loopback sockets, with three replicas and 4 million flows. Other workloads use their
default layouts. Benchmark defines the workloads and
the limit: no loss and p99 ≤ 5 ms for 20 s. Scaling has the figures for separate machines.
Later commits change the counting of crashes and the pacing of snapshots, and are not measured here.

Each figure is from one verified run unless stated. An asterisk (\*) marks a busy host: the vCPUs
waited for it for 1% of their CPU time or more. A dagger (†) marks a figure of the earlier commit c33672e.
The journal lists every run and its seed.

## Targets

| Measure | `chainkeeper bench` with | Result | Target | |
| --- | --- | --- | --- | --- |
| Highest rate | | **4.49 Mpps, 28.8 Gbit/s**; the median of 3 searches, from 4.46 to 4.64 | 6.25 Mpps, 40 Gbit/s | **Missed** |
| With the public rule set, ET Open | `--rules FILE` | 5.04 Mpps, on another machine | Within 20% | Met against the measured rate |
| p99 at 10% of the target rate | `--rate 625000 --duration 10s` | 1.12 ms | 1.5 ms | Met |
| 64 B packets | `--workload small` | 6.70 Mpps | 12 Mpps | **Missed** |
| New flows | `--workload connections` | 555,000/s | 1 million/s | **Missed** |
| Shared operations | `--workload shared` | 9.29 million/s | 10 million/s | **Missed** |
| Longest delay, process killed | `--faults FILE` | 9 and 14 ms | 50 ms | Met |
| Process paused or cut off | `--faults FILE` | 55 to 73 ms | 100 ms | Met |
| Planned move | `--faults FILE` | 5.6, 12.8 and 28.2 ms | 10 ms | **Missed** in 2 of 3 runs |
| False failovers in 10 minutes | `--rate 3144385 --duration 600s` | 0 | 0 | Met |
| Store memory per flow and replica | The same | 406 B, flat | 512 B, flat | Met |
| Busy time per packet, 4 million flows against 400,000 | `--rate 3144385 --duration 5s`, and `--flows 400000` | 5.04 against 5.02 µs | 1.5 times | Met |

The targets for delays and failovers apply at 70% of the highest rate, which is 3.14 Mpps.

| Baseline | Command | Result |
| --- | --- | --- |
| The baseline, commit d259490 | `chainkeeper bench`, the median of 3 searches | 0.78 Mpps, 5.0 Gbit/s; 40,000 packets per core-second |
| The functions in one process, with no replication, sockets or verifier† | `chainkeeper bench --in-process --duration 5s` | 22.3 Mpps; 1.23 µs per packet with the generator |
| Redis with two replicas, for `shared`; measured at commit cf2dd8d | `bench/redis_baseline` | 139,000 operations/s; 534,000 with `--operations-per-script 200` |

## The main job

Each row is one `chainkeeper bench`. They alternated with the baseline on one machine, and the ratio of
the medians is 5.7.

| Search | Mpps | Gbit/s | p50 | p99 | Longest delay | Packets per core-second | Baseline, Mpps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4.49 | 28.8 | 1.84 ms | 3.28 ms | 31.9 ms | 144,000 | 0.52\* |
| 2 | 4.46 | 28.6 | 1.86 ms | 3.26 ms | 17.5 ms | 143,000 | 0.78 |
| 3 | 4.64 | 29.7 | 2.15 ms | 3.79 ms | 25.3 ms | 149,000 | 0.78 |

The processes poll, so they use 31 cores at any rate. Stalls describes the known
causes of long delays. On a Zen 5 machine whose host stopped its vCPUs a hundred times a second, two searches
ended at 2.13 and 1.57 Mpps.†

![Latency against load](latency.svg)

The plot shows the trials of the default workload without faults that lasted 5 s or more, from the
last five of each search and the runs at fixed rates on Zen 3. A trial ends early once it must fail. One is off the scale:
5.29 Mpps with a p99 of 12.9 ms.

| Datagrams between the edge and the store† | `bench --duration 5s` with | Highest rate | Busiest generator thread |
| --- | --- | --- | --- |
| For a 1,500 B MTU | `--max-datagram 1472` | 2.89 Mpps, 18.5 Gbit/s | 99% |
| One for each packet | `--max-datagram 1` | 2.51 Mpps, 16.1 Gbit/s | 97% |

## The longest delay

The table is from `bench --rate 3144385 --duration 5s --faults FILE`, with one fault at 40% of the
trial. No packet was lost.

| Fault | `action`, `target` | Longest delay of each run, ms | Target |
| --- | --- | --- | --- |
| None | | 3.8 | |
| An instance is killed | `kill`, `ids:0` | 8.9 | 50 ms: met |
| A store node is killed | `kill`, `store:leader:0` | 13.9 | 50 ms: met |
| An instance is paused for 500 ms | `pause`, `ids:0` | 60.9 | 100 ms: met |
| A store node is paused for 500 ms | `pause`, `store:leader:0` | 73.3 | 100 ms: met |
| An instance is cut off for 500 ms | `isolate`, `ids:0` | 54.7 | 100 ms: met |
| A store node is cut off for 500 ms | `isolate`, `store:leader:0` | 69.4 | 100 ms: met |
| 20% of the NAT's partitions move | `move`, `nat` | 28.2; 5.6; 12.8 | 10 ms: **missed** twice |

The host alone stops a vCPU for up to 17 ms, and trials of 20 s without faults have longest delays of 16 to 32 ms
near the highest rate. The soak test has the worst cases of hundreds of faults.

**The highest rate has no room for a failure on a busy host.** In these trials of 20 s at `--rate 4491978`,
`ids:0` was killed at 30%, and 20% of the NAT's partitions moved at 60%. All were verified, and none lost a
packet. The five remaining IDS instances then have up to three partitions each, which takes about 85% of a CPU.

| `ids:0` | p99 of each run, ms | Longest delay, ms | p99 ≤ 5 ms |
| --- | --- | --- | --- |
| Stays dead | 5.54; 4.46; 3.05 | 13.5; 11.2; 9.5 | In 2 of 3 |
| Starts again after 500 ms | 7.27; 4.33; 3.65 | 20.5; 24.8; 17.9 | In 2 of 3 |
| Stays dead; the same seeds on a machine that waited 0.6% for its host | **371; 1,032; 1,862** | 554; 1,141; 2,100 | **Missed:** it fell behind |

## Ten minutes

This run was on a Zen 5 machine. At 3.14 Mpps without faults, there was no instance failover, no leader
failover and no loss among 1.89 billion packets. The p50 was 1.38 ms, but **the p99 was 6.26 ms, and the longest
delay 162 ms.** Nothing moved, and the run was not traced; Stalls has the causes found on that machine.

The tables of one replica levelled off at 1,626 MB, or 406 B per live flow. A trial of 5 s ends with 255 B.
Ended UDP flows stay for 300 s, so the size depends on the rate: it is 435 B at 3.6 Mpps, and by
extrapolation passes 512 B at about 4.7 Mpps. Every
series was flat after the first 330 s. No role's heap grew by more than 3 MB, and the store
nodes' resident size went from 10.6 to 11.3 GB in total.

## Where the time goes

The edge keeps each packet and receives only its actions, so a payload crosses three sockets: to the
leader, to one follower and to the IDS. The generator rewrites and hashes every forwarded packet.

The table gives the busy time per packet, which excludes polling, and the load of the role's busiest
process or thread.

| Role | Count | 4.49 Mpps, search 1 | 4.46 Mpps, search 2 | 4.64 Mpps, search 3 | `--in-process`† |
| --- | --- | --- | --- | --- | --- |
| Store nodes, all replicas | 15 | 1.96 µs, 73% | 2.05 µs, 80% | 1.96 µs, 73% | |
| IDS | 6 | 0.72 µs, 58% | 0.76 µs, 62% | 0.72 µs, 65% | 0.46 µs |
| NAT | 4, two to a CPU | 0.33 µs, 40% | 0.30 µs, 35% | 0.32 µs, 39% | 0.15 µs |
| Scan detector | 4, two to a CPU | 0.32 µs, 40% | 0.31 µs, 36% | 0.34 µs, 41% | 0.23 µs |
| Rate limiter | 4, two to a CPU | 0.34 µs, 42% | 0.33 µs, 40% | 0.34 µs, 44% | 0.18 µs |
| Generator | 4 | 0.60 µs, 72% | 0.59 µs, 77% | 0.62 µs, 75% | 0.21 µs with parsing and rewriting |
| Sum | | 4.27 µs | 4.32 µs | 4.30 µs | 1.23 µs |

The target allows 5.1 µs with all 32 vCPUs always busy, but the p99 passes 5 ms well before that. The
cost falls as the rate rises, because batches grow. The table compares each workload at its highest rate with an
estimated floor, which is the work that the design cannot omit.

| Workload | Busy time | Floor | What limits the rate |
| --- | --- | --- | --- |
| `operator` | 4.3 µs | 2.4 µs | About twenty queues in series, each 60 to 75% busy. Half of the time is in the kernel and its copies. The machine saturates near 5.9 Mpps |
| `small` | 2.1 µs | 1.4 µs | The same queues. The largest cost is the store nodes' sends |
| `connections` | 3.5 µs | 2.1 µs | Row changes on three replicas, then the IDS |
| `shared` | 1.3 µs | 0.9 µs | The hot shard's leader, one thread that is 97% busy |

## The gateway

`scripts/gateway-bench` sends iperf3 traffic through one gateway, which has one CPU, and the four
functions. The figures count every forwarded IP packet. This traffic does not go through the verifier.†

| Traffic | TUN | VXLAN |
| --- | --- | --- |
| TCP download | 7.75 Gbit/s, 0.66 Mpps | 5.36 Gbit/s, 0.47 Mpps |
| TCP upload | 8.56 Gbit/s, 0.73 Mpps | 4.80 Gbit/s, 0.43 Mpps |
| UDP, 1,400 B | 1.99 Gbit/s, 0.18 Mpps | 3.36 Gbit/s, 0.30 Mpps |
| UDP, 64 B | 0.13 Gbit/s, 0.25 Mpps | 0.29 Gbit/s, 0.56 Mpps |

## Commands

From `bench/command_timings` and `bench/command_timings large`.†

| Command | Input | Elapsed | CPU time |
| --- | --- | --- | --- |
| `run` | 100 packets, 5,000 rules | 0.35 s | 1.09 s |
| `run` | 100,000 packets that span 28 hours | 5.26 s | 95.1 s |
| `run` | 3 million packets | 4.77 s | 26.9 s |
| `run` | 20 million packets, 4 million flows | 21.9 s | 153 s |
| `up` | 5,000 rules | 0.28 and 0.35 s | 0.04 s |
| `replay` | 3 million packets | 4.10 s | 5.60 s |
| `replay` | 20 million packets, 4 million flows | 14.4 s | 24.5 s |
| `verify` | 3 million packets | 1.21 s | 6.81 s |
| `state` | 115,103 rows | 0.09 s | 0.25 s |
| `state` | 7.2 million rows | 2.17 s | 11.5 s |
| `state` | One subscriber among 7.2 million rows | 0.92 s | 1.48 s |
| `events` | 1 million events | 0.42 s | 3.95 s |
