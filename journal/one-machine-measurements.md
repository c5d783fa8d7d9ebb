# The measurements on one machine after the speed work

Each series but the last alternated with 290a17b4 (0.2.0) three times, 290a17b4 first, on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC) and 128 GiB on a shared host.
`$CHAINKEEPER_CAPTURES` had the public rules. Delays are p50, p99 and the longest, in ms. *Withheld* is the share of the CPU time that the host did not give to the machine.

## Gateway, flushes and plan changes

These are builds by `scripts/build` of a95f0179, and of 290a17b4 with the workload `sessions` added to its generator. The scripts and the routers of a95f0179 drove both, through `$CHAINKEEPER` and `$CHAINKEEPER_ROUTERS`.
The seed was 1. Each run was:

```sh
DURATION_SECONDS=3 scripts/gateway-load mobile xdp-vxlan 4 --rate 4e5 --rate 4e5 --rate 4e4 --rate 6e5
scripts/flush-bench sessions --duration 10s
SUBSCRIBERS=100000 DURATION_SECONDS=5 scripts/integration-bench plans
scripts/flush-bench reattach
```

**290a17b4 has only two results of the first and last commands.** In its first run, `gateway-load` exceeded a timeout of 90 s, against 80 s in the other runs, and `reattach` then exceeded the run's 300 s.

### From gateway to gateway

The normalizer was on, and every forwarded packet passed the routers' check. The script keeps the disk log on a tmpfs. Cells are the CPU time of the gateway + the cluster in µs per packet, and the delays.

| Commit, run | 0.4 Mpps | 0.4 Mpps again | 0.04 Mpps | 0.6 Mpps | Lost, with the opening of the flows |
| --- | --- | --- | --- | --- | --- |
| a95f0179, 1 | 4.31 + 8.36; 3.5, 5.0, 7.0 | 4.51 + 8.39; 3.5, 4.9, 6.3 | 21.8 + 55.9; 1.7, 2.7, 4.1 | 4.21 + 7.29; 7.0, 10.9, 14.3 | 0 |
| 290a17b4, 2 | 4.73 + 8.80; 3.2, 4.7, 10.5 | 4.62 + 8.67; 3.2, 4.7, 10.3 | 23.9 + 73.9; 1.5, 2.3, 6.1 | 3.95 + 7.80; 4.3, 10.4, 13.6 | 202 |
| a95f0179, 2 | 4.46 + 8.22; 3.5, 5.0, 7.2 | 4.30 + 8.06; 3.3, 4.8, 6.1 | 20.3 + 54.4; 1.6, 2.6, 4.8 | 3.69 + 6.43; 4.7, 7.4, 9.9 | 0 |
| 290a17b4, 3 | 4.41 + 8.28; 3.2, 4.6, 7.7 | 4.57 + 8.65; 3.2, 5.7, 15.7 | 23.3 + 71.8; 1.5, 2.4, 7.5 | 3.85 + 7.16; 3.7, 8.0, 14.6 | 2,032 |
| a95f0179, 3 | 4.32 + 7.93; 3.4, 4.8, 7.6 | 4.39 + 8.36; 3.4, 4.8, 7.9 | 20.3 + 52.7; 1.6, 2.6, 4.2 | 3.86 + 6.36; 4.8, 8.1, 11.5 | 0 |

The host withheld at most 0.02%. The gateway of 290a17b4 counted its losses as `overload` and `queue_full`, so the script failed.
At 0.4 Mpps the sum fell from 12.7–13.5 to 12.3–12.9 µs, and **the target of 8 is missed**. At 0.04 Mpps it fell by 22%. The median delay rose at every rate.

### `sessions`, at 3 Mpps with flushes of 5 ms

Every run was verified, alerted on every planted signature, and had no failover.

| Commit, run | Other subscribers | Their packets lost before the stamp | New subscribers | RADIUS Starts | Flushes/s | Withheld, % |
| --- | --- | --- | --- | --- | --- | --- |
| 290a17b4, 1 | 443, 1,963, 2,754 | 0 | 129, 914, 1,365 | 279, 923, 1,111 | 5,814 | 2.14 |
| a95f0179, 1 | 9.8, 23.9, 136 | 0 | 90, 237, 298 | 93, 145, 180 | 10,554 | 0.63 |
| 290a17b4, 2 | 49, 591, 1,492 | 0 | 47, 363, 986 | 69, 126, 173 | 17,346 | 0.50 |
| a95f0179, 2 | 9.4, **1,292, 6,295** | **35,396** | 90, 684, 1,785 | 97, 159, 241 | 10,923 | 0.02 |
| 290a17b4, 3 | 49, 801, 1,519 | 0 | 46, 287, 766 | 69, 132, 172 | 17,513 | 0.40 |
| a95f0179, 3 | 10.2, 24.1, 148 | 0 | 90, 240, 299 | 97, 148, 183 | 10,499 | 0.16 |

**The target of 5 ms is missed, and one run lost packets on an undisturbed host.** Its log was not kept, so the cause is unknown. The median of the RADIUS Starts rose from 69 to 97 ms.

### Plan changes, 2,000 offered per second

The traffic was 1 Mpps, on 26 CPUs, and is not verified. The host withheld at most 0.1%. The rate is the 8,000 requests over the time until the last response.

| Commit, run | Changes/s | Requests | Traffic during them | Traffic without them |
| --- | --- | --- | --- | --- |
| 290a17b4, 1 | 1,559 | 713, 1,150, 1,168 | 9.0, 49.0, 68.6 | 0.84, 1.50, 3.4 |
| a95f0179, 1 | 1,931 | 130, 188, 203 | 1.6, 2.7, 45.7 | 1.46, 2.57, 4.8 |
| 290a17b4, 2 | 1,812 | 259, 437, 455 | 7.4, 41.2, 61.0 | 0.79, 1.42, 4.4 |
| a95f0179, 2 | 1,838 | 252, 375, 399 | 1.5, 2.7, 33.9 | 1.29, 2.41, 8.8 |
| 290a17b4, 3 | 1,701 | 310, 711, 744 | 8.2, 45.9, 59.9 | 0.83, 1.47, 5.4 |
| a95f0179, 3 | 1,876 | 266, 333, 355 | 1.6, 2.8, 45.4 | 1.43, 2.49, 4.2 |

The traffic's p99 meets its 5 ms, and the rate misses 2,000. **Without requests, the p99 is 1 ms higher than that of 290a17b4.**
The third run of a95f0179 **failed an assertion** after it had printed these figures. The message was not kept; the only assertion at that point compares the audit records with the changes, and did not yet wait for the collector.

### `reattach`, at 1 Mpps with a host of nine killed

Every run was verified, lost no packet, established all returning flows and alerted on every planted signature.

| Commit, run | Other subscribers | The same, during the returns | Returning subscribers | RADIUS Starts | `unintended_drops` | Withheld, % |
| --- | --- | --- | --- | --- | --- | --- |
| a95f0179, 1 | 5.3, 28, **195** | 6.7, 53, 195 | 70, 225, 397 | 89, 162, 220 | 521,516 | 0.23 |
| 290a17b4, 2 | 1.1, 99, **2,884** | 32, 136, 2,884 | 26, 308, 2,661 | 62, 147, 237 | 505,921 | 0.00 |
| a95f0179, 2 | 1.9, 14, **114** | 3.5, 17, 114 | 62, 195, 271 | 72, 134, 181 | 506,816 | 0.00 |
| 290a17b4, 3 | 1.1, 814, **6,847** | 41, 1,728, 6,847 | 41, 1,028, 5,434 | 121, 357, 532 | 513,206 | 0.05 |
| a95f0179, 3 | 3.1, 28, **591** | 5.4, 79, 591 | 71, 220, 1,278 | 86, 164, 476 | 518,818 | 0.01 |

**The target of 100 ms is missed** in all three.
The functions' unintended drops are 0.9% of the packets in both commits. A small run of 290a17b4 without a fault had 0.7%, as `nat.no_mapping`. I infer that the shortened `udp_timeout` of 20 s ends flows of `mobile`.

## The main job

290a17b4 and 254f192e were both built by `scripts/optimize`. The seeds were 91 to 93, and each run was:

```sh
echo 'fault = [{at = 0.15, action = "restart", target = "store:1", duration = "1s"},
  {at = 0.6, action = "restart", target = "ids:2", duration = "1s"}]' >faults.toml
chainkeeper bench --json --seed SEED --workload mobile --faults faults.toml
```

Every run was verified, had encrypted links and alerted on every planted signature. No trial with the kills lost a packet.

| Commit, seed | Highest rate, Mpps | Saturation, Mpps | Busy ns per packet at 3.2 Mpps | Kills at 70% | Store bytes per flow and replica |
| --- | --- | --- | --- | --- | --- |
| 290a17b4, 91 | 4.554 | 5.04 | 4,959 | 2.2, 3.8, 18.9 | 461 |
| 254f192e, 91 | **1.678** | 4.87 | 5,260 | 1.3, 3.5, 8.7 | 460 |
| 290a17b4, 92 | 4.346 | 5.47 | 4,743 | 2.0, 3.5, 13.0 | 473 |
| 254f192e, 92 | **1.548** | 5.11 | 4,128 | 1.3, 4.0, 11.7 | 459 |
| 290a17b4, 93 | 4.802 | 5.48 | 4,734 | 1.9, 3.4, 13.2 | 470 |
| 254f192e, 93 | **2.587** | 5.13 | 4,069 | 1.1, 5.3, 27.8 | 478 |

**254f192e held 0.36 to 0.54 times the rate of 290a17b4.** Its short probes held up to 4.94 Mpps. But after a few failed ones, every trial failed with a p99 of 8 to 17 ms, down to 1.6 Mpps, until a lower rate ended that state.
13 to 17 trials per search were late in the phase *gather*, and none of 290a17b4. In that commit a leader closed at most two batches per [frame spacing](frame-spacing.md), so I infer that an overload left the spacing high.
Commit 0ca72181 removes that wait for a partition with one edge. The search with seed 93 also counted 4 failovers before the kills.

These are all trials before the kills, in order: Mpps, p99 in ms, and the time withheld if it was 0.1% or more. Those in bold held.

| Commit, seed | Probes of up to 2 s | Trials of up to 20 s | Saturation trials of 2 s |
| --- | --- | --- | --- |
| 290a17b4, 91 | **3.20: 3.44** (0.1%); **0.80: 1.09** (0.1%); **1.60: 1.72**; **3.20: 3.34**; 6.40: 10.81; 6.40: 13.89; 4.53: 5.34; **4.53: 3.80**; 5.38: 7.47 (0.2%); 5.38: 5.31; **4.94: 4.98**; 5.15: 6.16; 5.15: 5.11; 5.04: 6.39 (0.1%); **5.04: 4.95** | 5.04: 6.46; 4.85: 6.26; **4.55: 4.62** (0.1%); 4.70: 6.32 (0.2%) | 5.01: 28.97 (0.2%); 5.76: 299.89 (0.1%) |
| 254f192e, 91 | **3.20: 3.54** (0.4%); **0.80: 1.97** (0.2%); **1.60: 2.56** (0.1%); **3.20: 3.52** (0.1%); 6.40: 12.32; 6.40: 13.96; 4.53: 5.44 (0.1%); 4.53: 14.55; 3.81: 14.55; 3.81: 14.22; 3.49: 13.70; 3.49: 13.30 (0.2%); 3.34: 12.65 (0.2%); 3.34: 12.65 (0.2%); 3.27: 10.29; 3.27: 8.26 | 3.20: 12.98; 3.08: 13.24; 2.89: 12.78; 2.61: 10.62; 2.23: 9.76; 1.72: 9.83; **1.14: 2.18**; **1.40: 2.46**; **1.55: 2.64**; **1.64: 2.62**; **1.68: 2.79** | **1.85: 2.83**; **2.12: 2.31**; **2.55: 2.82**; **3.18: 3.44**; 4.14: 5.21; 5.59: 369.10 |
| 290a17b4, 92 | **3.20: 3.36**; **0.80: 1.13**; **1.60: 1.69**; **3.20: 3.36**; 6.40: 12.58; 6.40: 13.24; **4.53: 3.98**; 5.38: 8.91; 5.38: 8.65; **4.94: 4.59**; 5.15: 7.50; 5.15: 8.98; 5.04: 13.89; 5.04: 11.14 | 4.94: 11.47; 4.75: 186.65; 4.46: 18.87; **4.03: 4.49**; **4.24: 4.55**; **4.35: 4.23** | **4.78: 4.59**; 5.50: 15.07; 6.60: 553.65 |
| 254f192e, 92 | **3.20: 3.16**; **0.80: 1.63**; **1.60: 2.08**; **3.20: 3.21**; 6.40: 11.34; 6.40: 12.19 (0.5%); 6.40: 14.02; **4.53: 3.77**; 5.38: 8.09; 5.38: 8.22; 4.94: 10.09; 4.94: 10.88; 4.73: 14.22; 4.73: 14.35; 4.62: 14.75; 4.62: 13.37 | 4.53: 16.58; 4.35: 17.17; 4.09: 16.52; 3.70: 17.04; 3.15: 15.20 (0.1%); 2.43: 13.30; 1.61: 10.62; **0.84: 2.88**; **1.16: 2.33**; **1.37: 2.54**; **1.49: 2.51**; **1.55: 2.54** | **1.70: 2.75**; **1.96: 2.85**; **2.35: 2.64**; **2.94: 3.28**; **3.82: 3.62**; 5.16: 26.61; 7.22: 952.11 |
| 290a17b4, 93 | **3.20: 3.39**; **0.80: 1.14**; **1.60: 1.64**; **3.20: 3.31**; 6.40: 11.21; 6.40: 13.30; 4.53: 6.91; **4.53: 3.67**; 5.38: 5.96; 5.38: 5.14; **4.94: 3.93**; **5.15: 4.55**; 5.27: 14.16; 5.27: 7.47 | 5.15: 7.83; 4.96: 5.37; **4.65: 4.33**; **4.80: 4.49** | 5.28: 5.14; 6.07: 262.14 |
| 254f192e, 93 | **3.20: 3.19**; **0.80: 1.66**; **1.60: 2.15**; **3.20: 3.13**; 6.40: 14.35; 6.40: 13.37; **4.53: 3.60**; 5.38: 5.31; 5.38: 5.37; **4.94: 4.98**; 5.15: 6.16; 5.15: 11.99; 5.04: 13.04; 5.04: 11.60 | 4.94: 15.93; 4.75: 16.71; 4.46: 16.71; 4.03: 16.91; 3.43: 14.61; 2.65: 10.75; **1.76: 3.26**; **2.16: 2.04**; **2.40: 2.34**; **2.52: 2.77**; **2.59: 2.80** | **2.85: 3.11**; **3.27: 3.39**; 3.93: 8.00; 4.91: 17.83; 6.38: 624.95 |

### Where the time goes

Each column is one verified run of `bench --workload mobile --rate RATE --rate RATE --duration 5s` at the result of seed 91, or of `scripts/flush-bench sessions --duration 10s` with the optimized build. The host withheld under 0.1%.
The phases are those of each batch's oldest packet, in µs: median, p90, p99, longest, and the mean in the batches above 5 ms. No profile was taken, so the busy time is not split into computing and sending.

| | 290a17b4, 4.55 Mpps | 254f192e, 1.68 Mpps | 254f192e, `sessions` at 3 Mpps |
| --- | --- | --- | --- |
| Busy ns per packet: instances + store nodes + generator; [the limit](roofline.md) is 690 + 590 + 350 | 2,407 + 1,465 + 844 | 2,903 + 2,996 + 1,077 | 2,502 + 1,740 + 838 |
| Instances busy: mean, most | 73, 91% | 32, 38% | 50, 77% |
| Store nodes busy | 37, 50% | 28, 37% | 29, 38% |
| Batches above 5 ms | 0.6% | None | 4.4% |
| At the edge | 2,228; 2,359; 2,490; 7,763; 2,260 | 1,179; 1,179; 1,310; 2,070 | 2,097; 2,228; 2,359; 6,434; 2,106 |
| Gather | 45; 86; 163; 891; 80 | 5; 589; 1,179; 1,385 | 22; 110; 9,961; 18,779; 7,618 |
| Stamp | 204; 360; 557; 2,017; 342 | 69; 122; 196; 820 | 114; 245; 655; 2,019; 408 |
| Dispatch, with the instance's queue | 229; 458; 1,114; 6,106; 1,346 | 59; 106; 262; 993 | 94; 237; 2,621; 14,188; 1,711 |
| Process | 589; 786; 1,048; 3,386; 882 | 118; 212; 360; 1,050 | 360; 589; 4,456; 16,627; 3,313 |
| Shards | 0; 0; 237; 4,949; 247 | 0; 0; 147; 776 | 0; 0; 1,507; 15,375; 1,139 |
| Commit | 245; 425; 655; 1,976; 421 | 61; 122; 212; 910 | 94; 278; 655; 2,496; 433 |
| Release, with the disk | 0; 0; 1; 6,365; 177 | 0; 0; 1; 66 | 0; 1; 7; 275; 5 |
| The edge's link | 106; 204; 311; 4,128; 190 | 59; 102; 196; 943 | 77; 155; 278; 5,895; -3,040 |
| Whole | 3,670; 4,063; 4,980; 12,639; 5,950 | 1,572; 2,228; 2,883; 4,101 | 3,014; 3,670; 17,825; 55,427; 13,695 |

The late batches of 290a17b4 waited for a busy instance. Those of `sessions` waited mostly in *gather*; the disk's phase took 5 µs. That run lost no packet, and its delays were 2.0, 15.9, 136.

### Other workloads

Each is one verified run of `bench --workload NAME --rate RATE --rate RATE --duration 3s`, without loss, and with under 0.1% withheld. Cells are the busy ns per packet and the delays.

| Workload, Mpps | 290a17b4 | 254f192e |
| --- | --- | --- |
| `operator`, 3.5 | 3,951; 1.8, 3.0, 8.5 | 3,901; 1.8, 3.0, 8.9 |
| `small`, 8 | 1,563; 1.7, 2.8, 5.2 | 1,539; 1.7, 2.9, 6.5 |
| `connections`, 3.5 | 3,144; 1.6, 2.8, 5.2 | 2,760; 1.6, 2.6, 3.5 |
| `shared`, 6 | 1,631; 1.5, 2.4, 3.1 | 1,642; 1.6, 2.6, 3.4 |
| `mobile --flows 1000000`, 1 | 9,851; 0.6, 1.0, 4.0 | 9,226; 0.9, 1.7, 2.8 |

## The main job after the change to the batching

Commit 5635563f, which contains 0ca72181, ran the same command with `--duration 12s`, built by `scripts/optimize`. **It ran on another machine, whose host disturbed every search, and 290a17b4 did not run there.** So these figures give no ratio.
Every run was verified and alerted on every planted signature, and no trial with the kills lost a packet.

| Seed | Highest rate, Mpps | Saturation, Mpps | Busy ns per packet at 3.2 Mpps | Kills at 70%; withheld, % | Failovers before the kills | Store bytes per flow and replica |
| --- | --- | --- | --- | --- | --- | --- |
| 91 | No result | 4.60 | 5,595 | At 2.24 Mpps: 1.8, 8.0, 30.3; 2.6 | 4 | 440 |
| 92 | 3.860 | 4.24 | 5,315 | 2.1, 4.1, 21.5; 0.4 | 0 | 462 |
| 93 | 3.287 | 4.36 | 5,292 | 1.8, 25.6, 129.6; 2.6 | 4 | 451 |

The lasting state did not appear. Of 74 failed trials, none was late in *gather* and 69 in *dispatch*, and two searches held a probe at 4.73 Mpps after failed ones at 4.94.
Whether this commit is as fast as 290a17b4 remains unknown; nothing suggests 1.4 times its rate. The gateway and the flushes were not measured again.

| Seed | Probes of up to 2 s | Trials of up to 12 s | Saturation trials of 2 s |
| --- | --- | --- | --- |
| 91 | **3.20: 4.52** (0.9%); **0.80: 1.47** (1.1%); **1.60: 1.93** (0.7%); **3.20: 3.88** (0.8%); 6.40: 12.26 (0.7%); 6.40: 12.52 (0.8%); 6.40: 16.45 (1.6%); 6.40: 16.38 (3.1%); 4.53: 7.01 (1.4%); 4.53: 7.37 (1.1%); 4.53: 10.55 (1.8%); 4.53: 7.31 (1.2%); 3.81: 5.24 (0.9%); 3.81: 6.95 (2.4%); 3.81: 7.08 (2.4%); 3.81: 27.53 (9.9%); 3.49: 31.33 (13.2%); 3.49: 27.79 (15.9%); 3.49: 21.36 (8.3%); 3.49: 8.52 (3.5%); 3.34: 22.68 (8.5%); 3.34: 16.78 (6.2%); 3.34: 8.00 (2.8%); 3.34: 24.51 (14.1%); 3.27: 29.36 (12.7%); 3.27: 29.75 (10.1%); 3.27: 8.91 (3.7%); 3.27: 6.46 (2.9%) | 3.20: 60.82 (2.3%); 3.20: 71.30 (9.9%); 3.20: 15.14 (2.8%); 3.20: 21.50 (6.4%); 3.20: 34.60 (4.7%) | 3.52: 20.58 (3.5%); 4.05: 62.39 (4.5%); 4.86: 175.11 (3.1%) |
| 92 | **3.20: 3.56**; **0.80: 1.31** (0.2%); **1.60: 1.88** (0.2%); **3.20: 3.62** (0.3%); 6.40: 14.55; 6.40: 15.47; 4.53: 6.82 (0.1%); **4.53: 4.55** (0.2%); 5.38: 9.44 (0.7%); 5.38: 7.41; 5.38: 10.88; 4.94: 7.50; 4.94: 5.93 (0.1%); **4.73: 4.75** (0.1%); 4.83: 5.41 (0.1%); 4.83: 6.09 (0.1%) | 4.73: 5.37 (0.1%); 4.54: 6.03 (0.3%); 4.27: 6.98 (0.4%); **3.86: 4.69** (0.3%); 4.06: 16.32 (0.5%); 4.06: 7.08 (0.7%); 4.06: 11.53 (1.5%); 4.06: 8.72 (0.8%) | 4.25: 15.73 (0.5%); 4.88: 400.56 (0.8%) |
| 93 | **3.20: 3.57** (0.3%); **0.80: 1.39** (0.2%); **1.60: 1.83** (0.1%); **3.20: 3.57** (0.2%); 6.40: 15.07; 6.40: 13.83 (0.9%); 6.40: 12.39; 4.53: 5.34 (0.1%); **4.53: 4.46** (0.1%); 5.38: 8.85; 5.38: 9.11; 4.94: 7.70; 4.94: 5.54; **4.73: 4.72**; 4.83: 6.62; 4.83: 5.54 (0.1%) | 4.73: 22.15; 4.54: 9.83 (0.3%); 4.27: 8.16 (0.3%); 3.86: 8.13 (0.4%); **3.29: 4.13** (0.3%); 3.56: 5.24 (0.5%); 3.56: 117.44 (15%); 3.56: 67.63 (13.7%); 3.56: 88.60 (14.9%) | 3.62: 9.37 (1.8%); 4.16: 6.03 (0.3%); 4.99: 278.92 (0.3%) |

## After an overload, alternating

Release builds of 290a17b4 and 9a4403f6 ran `bench --workload mobile --flows 1000000 --seed 77 --rate 6400000 --rate 4000000 --duration 4s`. The host was disturbed, so this gives no ratio either.
Cells are the second trial's p99, with the time withheld. Each finished run was verified.

| 290a17b4 | 9a4403f6 |
| --- | --- |
| Timed out after 45 s | 3.9 ms (0.04%) |
| 9.6 ms (1.5%) | 1,468 ms (23%) |
| 587 ms (14%) | 31 ms (2.7%) |

## The main job, alternating

290a17b4 and e5d50ecd, both built by `scripts/optimize`, alternated on one machine with the seeds 110 to 112. Each ran `bench --workload mobile --duration 12s --faults FILE`, which restarts `store:0` at 0.2 and `nat:0` at 0.6 of the last trial.
e5d50ecd has the speed work, and precedes the bounded timeouts, the count of work and the later changes to the normalizer. Every run was verified. The short probes were not kept.

| Commit, seed | Trials of up to 12 s: Mpps, p99 in ms (withheld) | Saturation, Mpps | Busy ns at 3.2 Mpps | With the faults: Mpps; p50, p99, longest; withheld; failovers |
| --- | --- | --- | --- | --- |
| 290a17b4, 110 | 4.62: 5.44; **4.45: 4.92** | 4.86 | 6,588 | 3.11; 717, 4,295, 4,793; 26%; 39. It lost 994,735 packets |
| e5d50ecd, 110 | Six from 1.11 to 2.06, and 3.11, held; **4.32: 3.82**; 4.68: 8.45; 4.50: 6.52 (0.1%) | 4.45 | 4,748 | 3.02; 2.9, 68, 231; 4.8%; 4 |
| 290a17b4, 111 | 4.53: 4,932 (15.7%) | 4.15 | 4,701 | 3.17; 16, 646, 853; 14.1%; 7 |
| e5d50ecd, 111 | 2.69: 59.8 (7.1%) | 4.77 | 5,605 | 1.88; 1.8, 63, 230; 11%; 14 |
| 290a17b4, 112 | **4.40: 4.55**; 4.62: 5.24; 4.51: 6.26 (0.3%) | 4.26 | 5,119 | 3.08; 2.7, 78, 243; 3.8%; 4 |
| e5d50ecd, 112 | 4.53: 8.78; 4.35: 5.83 (0.1%); **4.09: 4.39** (0.1%); 4.22: 11.1 (0.3%) | 4.49 | 4,709 | 2.86; 2.3, 60, 173; 1.9%; 4 |

In the two quiet pairs the ratio is 0.97 and 0.93. So the bug fixes and the speed work together cost about 5% of the highest rate, while the saturation rate and the busy time are within the noise.
Why the first search of e5d50ecd began its long trials at 1.1 Mpps is unknown, because its probes were not kept.

The delays with the faults are about ten times those of the earlier series, for both commits. The host withheld time in each of those trials, which may be the restarted nodes' new memory. That was not traced.
