# The published figures of af29a0e

This was docs/performance.md at that commit. Its links were unprotected, and it had no normalizer and no disk log.

The figures are from virtual machines with 32 vCPUs (AMD EPYC, Zen 3) on shared hosts. The generator, 18 store
nodes and 15 instances use loopback sockets, with three replicas and 4 million flows. Each instance runs all four
functions, and each generator thread shares its leader's CPU. Unless stated, datagrams have up to 64 kB, payload is
random, and the IDS has 5,000 generated rules. Every `bench` run was verified.

[Benchmark](../docs/benchmark.md) defines the workloads and the limit: no loss and p99 ≤ 5 ms. [Scaling](../docs/scaling.md) covers
separate machines. The journal has [every trial](packet-path-measurements.md), the
[profile](two-cpus-per-partition.md) and the [trade-offs](trade-offs.md).
An asterisk marks a run that the host disturbed.

## The main job

Each figure is one `chainkeeper bench --duration 5s` search. The commits alternated on one machine, three times.

| Measure | Commit f7050db | Commit 2b51db1 |
|---|---|---|
| Highest rate, Mpps | **5.63, 6.30, 6.00** | 6.26\*, 6.83, 7.28 |
| The same, Gbit/s | **36.1, 40.4, 38.4** | 40.1\*, 43.7, 46.8 |
| p99 at that rate, ms | 3.9, 3.9, 4.2 | 4.8, 4.3, 5.0 |
| Saturation, Mpps | 7.1, 6.3, 6.6 | 6.9, 7.5, 8.0 |
| Busy µs per packet at 3.2 Mpps | 4.30, 3.90, 4.42 | 4.13, 3.59, 3.70 |
| Store memory per flow and replica, B | 387, 357, 356 | 311, 315, 318 |

The median of the highest rates is 12% lower than with 2b51db1, and **misses** the goal of
40 Gbit/s. A flow takes 13% more memory. With trials of 20 s, commit f7c9955 held
6.6 to 7.0 Mpps. That is 1.4 to 1.6 times the rate of 8ec9552, so the target of 2 is **missed**.

## Other workloads

These are trials of 2 s at fixed rates (`--rate`), at 9db66e9 or f7c9955. A search may end lower. The last four rows
have one undisturbed run each.

| Workload | Holds | Fails | Target |
|---|---|---|---|
| `mobile`: real protocols, public rules, 1,500 B MTU | 4.0 Mpps, **25 Gbit/s**, in three runs | 4.6 in two\* of three | 40 Gbit/s: **missed** |
| `operator` with a kill and a 20% move, 4 s | 4.0 Mpps, as 8ec9552 does | 4.5\*, 5.0, 6.25 (no loss, p99 14 ms) | 6.25: **missed** |
| `operator`, 625,000 packets/s | p99 0.71 and 0.87 ms | 9.8 ms\* | 0.75: met once |
| `small` | 12 Mpps | 14 | 14: **missed** |
| `connections` | 900,000 flows/s | 1 million | 1.2 million: **missed** |
| `shared` | | 8 million operations/s: **slower than 8ec9552** | 15 million: **missed** |
| `--layout separate` | 5.0 Mpps | | 4.49: met |

**The highest rate has no room for a failure:** the instance that takes over has two partitions instead of one.

## The longest delay

Each cell is one `bench/fault_delays` case with `mobile` at 3.2 Mpps, at 6a9e807: the worst of five faults, or two
throttles. A store node's kill and restart are the ranges of four runs at fc1c1fc.

| Fault | Store node | Instance | Target |
|---|---|---|---|
| Killed, first second | 19 to 75 ms | 58 ms | 20: **missed** |
| Then restarted | 25 to 518 ms | 144 ms | No loss: met |
| Paused | 73 ms | 36 ms | 75 |
| Cut off | 76 ms | 63 ms | 75: **missed** |
| Throttled to 10% | 268 ms; 16 after 2 s | 17 ms | |

These are three alternating runs of `bench/fault_delays --cases 'kill-(store|instance)' --count 3 -- --workload mobile --rate 2400000`.
Each figure is the longest delay of three kills with restarts. No packet was lost.

| Killed | Commit 42146e2 | Commit 2b51db1 |
|---|---|---|
| Store node | 166, 21, 19 ms | 61\*, 15, 18 ms |
| Instance | 246, 315, 170 ms | 21, 16, 20 ms |

Two moves at f7c9955 cost 65 and 13 ms (target 10). Random 10 ms pauses gave p99 10.9 ms (target 15).

These are three runs each of `bench --workload mobile --rate 3200000 --duration 12s --overload text --overload-rate 1523810`.

| Other subscribers during the overload | Commit fc1c1fc | Commit 2b51db1 | Target |
|---|---|---|---|
| Loss | 0.026 to 0.034% | 5.5 to 5.6% | 0.1%: met |
| p99 | 69 to 105 ms | 44 to 57 ms | 25: **missed** |
| Longest delay | 165 to 181 ms | 92 to 113 ms | |

## Ten minutes

These runs of `bench --flows 1000000 --partitions 4 --duration 600s` were at the earlier commit cbb3272, on 8 vCPUs at
70% load. Neither had a failover.

| Workload | Mpps | p99; longest delay | [Store memory](memory-per-flow.md) per flow and replica |
|---|---|---|---|
| `operator`\* | 0.67 | 9.5; 45 ms | 426 B, flat |
| `mobile` | 0.27 | 4.2; 24 ms | 502 B, flat |

With `mobile`, the NAT dropped 41,000 packets of generated flows that were idle beyond `udp_timeout`.

## The gateway

`scripts/gateway-load` ran on Zen 5 with veth devices, whose kernel cost
[limits the rate](gateway-roofline.md).

| Measure | Result | Target |
|---|---|---|
| `mobile`, two runs of 2 s | No loss at 16 Gbit/s, with p99 37 and 41 ms | 20 Gbit/s: **missed** |
| Packets per CPU second, against 8ec9552 | 1.25 to 1.40 times | 2: **missed** |
| Eight threads against one, best runs | 2.43 Mpps, 5.8 times | 6: **missed** |
| Cluster CPU with [16 gateways](many-gateways.md) | +12 to 37% at 1.2 Mpps; +18 to 44% at 0.3 | +20%: **missed** at 0.3 |

[Payload bypass](../docs/architecture.md#payload-bypass) keeps 66% of `mobile`'s bytes at the edge, and saves 7 to 9% of the busy time.
[Authenticating packets](authentication.md) on every link adds 90 to 127%. That is the default between hosts, and no other figure here includes it. [Locality](locality.md) saves 19 to 43%
of the bytes between hosts. [RADIUS](radius-sessions.md) handled 5,000 handovers/s through faults.
