# Measurements of the new packet path

These are all trials behind performance-of-af29a0e.md. Each section is from another fresh virtual machine with 32 vCPUs
("AMD EPYC" without AVX-512, so Zen 3) that ran nothing else. Every command that finished was verified. Unless stated, it
had no unintended drop, and its last trial had no loss and no failover.

A trial is written as `rate verdict p50 p99 longest withheld`: Mpps; `+` if it held and `-` if not; three delays in ms; and
the percentage of CPU time that the host withheld. Commit 8ec9552 does not report the last. For it, "wait" is the time that
the vCPUs waited for the host during a group of commands, relative to their CPU time.

## Fixed rates: 9db66e9 against 8ec9552

The commits alternated, 8ec9552 first. Each line is one `chainkeeper bench --seed N --duration 2s` with rising `--rate`s.
The host was very busy for the first seven minutes. Three runs of every workload were planned, and the time ran out.

```text
operator
8ec9552 7101 wait 28%   0.625- 15.1 62.9 86.9; 3.2- 285 688 720 (6 failovers)
9db66e9 7101            0.625- 0.51 9.76 26.4 4.5; 3.2- 1.7 45.1 65.1 8.1
8ec9552 7103 wait 0.0%  0.625+ 0.7 1.11 6.1; 3.2+ 1.34 1.97 3.3
9db66e9 7103            0.625+ 0.36 0.71 3.4 0; 3.2+ 1.33 2.02 5.9 0
8ec9552 7104 wait 0.1%  0.625+ 0.74 1.16 3.4; 3.2+ 1.5 2.75 14.2
9db66e9 7104            0.625+ 0.43 0.87 3.8 0.4; 3.2+ 1.31 2.16 13.1 0.4

mobile, 795 B per packet; 48 to 50% of the payload inspected, including the opening
9db66e9 7101  4+ 1.83 3.15 12.3 0.1; 4.6- 3.34 54 74.3 2.1; 5.2- 13.3 48 61.4 1.5; 5.7- 13 90.7 110 0.5;
              6.25- 153 885 944 12.6 (carried 3.65, shed 1,849,293 packets, one move)
9db66e9 7103  4+ 1.88 3.96 14.3 0.6; 4.6- 2.67 6.98 11.1 0.7; 5.2- 6.55 36.4 63.6 1; 5.7- 56.9 201 244 1.5;
              6.25- 156 518 546 1.5 (carried 4.99, shed 285)
9db66e9 7104  4+ 1.74 3.01 10.7 0.4; 4.6+ 1.87 3.57 9.5 0.3; 5.2- 3.78 31.2 43.5 0.8; 5.7- 8.36 81.8 102 1.3;
              6.25- 52.4 329 354 1.2 (carried 5.39, shed 1,692)

small
8ec9552 7102 wait 14%   5.3- 4.23 28.2 46; 6- 8.52 38.8 58.9; 6.7- 19.4 51.9 68.2; 7.4- 18.5 55.8 75
9db66e9 7102            10- 54.8 684 714 16.6; 11- 38.3 209 266 11.6; 12- 2.77 7.7 22 0.2; 14- 3.44 16.8 32.1 0
8ec9552 7105 wait 0.1%  5.3+ 1.33 1.91 5.5; 6+ 1.51 3.15 14.8; 6.7- 1.6 5.37 27.4; 7.4+ 1.76 3.31 5.3

connections, 7 packets per flow
8ec9552 7102 wait 14%   3- 17.4 45.1 56.1; 3.5- 13.2 66.8 95.2; 3.9- 30.8 83.9 101; 4.4- 122 317 371
9db66e9 7102            4.9- 3.23 93.8 166 12; 5.6- 4.46 150 207 10.6; 6.3- 51.6 470 558 14.1; 7- 120 1317 1376 14.6

shared, one operation per packet
8ec9552 7102 wait 14%   8- 10.1 47.5 82.4; 9.5- 39.3 124 180; 11- 179 321 351 (carried 9.93)
9db66e9 7102            8- 43.8 166 199 19.8; 9.5- 302 549 600 27.6; 11- 784 1518 1588 29.4; 13- 847 1720 1839 29.6;
                        15- 1460 2282 2306 29.6 (carried 7.10, two moves)

operator with one function per instance
8ec9552 7102 wait 14%   4- 20.8 142 220; 4.5- 128 369 404; 5- 253 604 654 (3 failovers)
9db66e9 7102            4- 321 1007 1071 26.9; 4.5- 163 396 422 19.2; 5- 96.5 239 257 4.4

operator for 4 s; ids:0 killed at 0.3, and 20% of nat moved at 0.6
8ec9552 7101 wait 28%   4- 518 1401 1470 (9 failovers)
9db66e9 7101            5- 4.72 193 233 8.1 (1 failover)
8ec9552 7103 wait 0.0%  4+ 1.59 4.72 9.2 (2 failovers)
9db66e9 7103            4.5- 1.79 20.8 48.4 2.4 (1 failover)
8ec9552 7104 wait 0.1%  4+ 1.75 4.62 10.4 (2 failovers)
9db66e9 7104            4+ 1.58 4.88 18.8 0.3 (1 failover)
```

Busy ns per packet, and the load of the role's busiest process, for seeds 7101, 7103 and 7104:

| Role | 8ec9552, `operator`, 3.2 Mpps | 9db66e9, the same | 9db66e9, `mobile`, overloaded at 6.25 |
| --- | --- | --- | --- |
| Store nodes | 3,156, 2,464, 2,595; 73, 68, 65% | 2,043, 1,726, 1,655; 52, 36, 38% | 1,836, 1,315, 1,185; 46, 44, 44% |
| Instances | 3,287, 1,843, 2,058; 62, 45, 49% | 1,978, 1,487, 1,537; 47, 35, 37% | 3,435, 2,848, 2,553; 94, 100, 100% |
| Generator | 1,250, 644, 698; 87, 54, 60% | 766, 617, 628; 23, 14, 14% | 1,664, 1,128, 1,052; 46, 42, 46% |

## Searches: f7c9955 against 8ec9552

Each block is one `chainkeeper bench --seed N`, in the order run. The length of each trial follows its verdict; a trial
stops once it must fail. At f7c9955 the first trial measures the busy time, and the last one or two the saturation rate.

```text
8ec9552 7201 wait 1.1%: 2.475 Mpps
  0.8+ 1s 0.88 2.62 6.9; 1.6+ 1s 1.12 4.49 12.2; 3.2- 0.4s 1.84 7.18 13.1; 3.2- 0.1s 2.13 9.31 11.2;
  2.263+ 1s 1.3 4.65 13; 2.691+ 1s 1.52 3.75 11.2; 2.934- 0.2s 1.74 7.37 9.9; 2.934- 0.1s 2.18 14.7 17;
  2.81- 0.9s 1.52 5.18 11.7; 2.81+ 1s 1.53 4.69 12.7; 2.872- 0.5s 1.55 8 19.3; 2.872- 0.2s 1.74 10.6 16.4;
  2.81- 1.5s 2 21.5 43.5; 2.702- 6s 1.52 9.83 47.2; 2.538- 15.8s 1.47 5.67 38.8; 2.295+ 20s 1.32 3.01 12;
  2.413+ 20s 1.34 3.72 15.4; 2.475+ 20s 1.36 2.88 35.8
f7c9955 7201: 6.987 Mpps
  3.2+ 2s 1.35 2.69 10.2 0.5; 0.8+ 1s 0.47 0.97 5.7 0.7; 1.6+ 1s 0.66 1.16 5 0.6; 3.2+ 1s 1.44 3.03 8.5 0.8;
  6.4- 0.1s 2.57 8.65 11.8 0.7; 6.4- 0.7s 2.62 5.21 8 0.6; 6.4- 0.1s 2.69 8.06 14.6 0.7; 6.4- 0.1s 2.93 9.24 13.6 1.2;
  4.525+ 1s 1.7 3.56 14.5 0.8; 5.382- 0.6s 2.01 6.32 12.7 1.1; 5.382- 0.3s 2.04 10 19.8 1.6;
  5.382- 0.1s 3.06 28.8 31.7 5.3; 5.382- 1s 2.02 5.14 11.2 1.1; 4.935+ 1s 1.89 4.69 10.2 1; 5.154+ 1s 1.83 3.06 5.9 0.6;
  5.266+ 1s 1.93 4.13 9 1; 5.266+ 20s 1.72 2.72 14.3 0.1; 5.477+ 20s 1.78 2.72 10.4 0; 5.832+ 20s 1.84 2.98 16.3 0;
  6.448+ 20s 1.86 3.03 12.1 0; 7.571- 1.3s 3.33 11.5 14.1 0; 6.987+ 20s 2.03 3.82 11.2 0; 7.273- 9.9s 2.64 5.47 18.7 0;
  7.686- 2s 4.49 29.6 43.1 0; 8.839- 2.9s 175 973 997 0.1
8ec9552 7202 wait 0.2%: 4.334 Mpps
  0.8+ 1s 0.77 1.19 1.8; 1.6+ 1s 1.03 1.59 5.1; 3.2+ 1s 1.54 2.57 6.2; 6.4- 0s 7.5 13.6 15.4; 6.4- 0s 6.72 11.8 13;
  4.525- 1s 2.26 5.05 14.8; 4.525- 0.5s 2.07 6.32 8.7; 3.805+ 1s 1.8 3.69 9.3; 4.15+ 1s 2.21 3.92 8.5;
  4.334+ 1s 2.23 4.01 10.3; 4.429- 0.1s 3.11 10.8 13.9; 4.429- 0.1s 2.98 7.6 9.9; 4.334+ 20s 2.28 4.59 44.6;
  4.507- 14.7s 2.8 5.34 19.5
f7c9955 7202: 6.858 Mpps
  3.2+ 2s 1.34 2 4.7 0.1; 0.8+ 1s 0.46 0.93 3.8 0.3; 1.6+ 1s 0.66 1.29 5.1 0.5; 3.2+ 1s 1.37 2.13 5.1 0.4;
  6.4+ 1s 2.39 4.03 8.6 0.2; 12.8- 0s 13.9 18.9 19.5 0.8; 12.8- 0s 13.4 23.2 24.4 0; 12.8- 0s 12.9 21.8 23.1 0;
  9.051- 0s 7.01 13.7 15.4 0; 9.051- 0s 5.67 12.7 14.1 0; 7.611- 0.1s 3.85 6.65 8.7 0; 7.611- 0.1s 3.7 6.98 8.1 0;
  6.979- 0.5s 2.42 6.03 8.8 0.1; 6.979+ 1s 2.51 4.11 8 0; 7.288- 0.3s 3.13 5.51 7.5 0; 7.288- 0.2s 2.8 5.8 7.8 0;
  7.132- 0.2s 2.65 9.5 12.9 0.3; 7.132+ 1s 2.28 4.72 8.3 0; 7.132- 11.1s 2.39 5.34 21.6 0; 6.858+ 20s 2.09 4.16 20.8 0;
  7.544- 2s 2.59 5.21 7.3 0; 8.675- 2.3s 8.65 338 377 0
8ec9552 7203 wait 0.0%: 4.707 Mpps
  0.8+ 1s 0.7 1.1 1.5; 1.6+ 1s 0.91 1.3 6.6; 3.2+ 1s 1.26 1.79 2.8; 6.4- 0s 5.87 12.4 13.4; 6.4- 0s 5.47 11.4 12;
  4.525+ 1s 1.82 2.72 5; 5.382- 0s 4.33 8.72 9.6; 5.382- 0s 4.49 8.32 9; 4.935- 0.1s 2.67 7.44 9;
  4.935- 0.1s 2.88 8.78 10; 4.726- 0.3s 2.52 6.16 8.9; 4.726- 0.9s 2.49 5.08 7.9; 4.625- 0.1s 3.69 7.5 8.9;
  4.625- 0.8s 2.56 5.18 8.3; 4.525+ 20s 2.24 4.62 44.3; 4.707+ 20s 2.16 3.82 26.9; 5.011- 2.6s 3.56 7.34 13.6;
  4.857- 11.5s 2.67 6.03 17.2
f7c9955 7203: 6.582 Mpps
  3.2+ 2s 1.29 1.96 2.9 0; 0.8+ 1s 0.39 0.73 2.1 0; 1.6+ 1s 0.61 1.05 2.1 0; 3.2+ 1s 1.34 2 3 0;
  6.4+ 1s 2.05 3.47 7 0.1; 12.8- 0s 13.9 22 22.9 0; 12.8- 0s 16.4 24.6 25.5 0; 9.051- 0s 5.9 10.9 13.4 0;
  9.051- 0s 8.72 13.7 15.2 0; 7.611- 0.1s 3.83 6.91 8.3 0; 7.611- 0.1s 3.87 6.16 8.5 0; 6.979- 0.3s 2.72 6.29 8.7 0.1;
  6.979+ 1s 2.46 4.95 8.7 0.2; 7.288- 0.1s 3.77 6.52 8.2 0; 7.288+ 1s 2.72 4.92 7.9 0; 7.448- 0.9s 2.72 5.08 8.2 0;
  7.448- 0.6s 2.87 5.24 8.9 0; 7.288- 3.6s 2.62 14.4 28.5 0.1; 7.008- 8.4s 2.67 5.67 18.2 0.1;
  6.582+ 20s 2.28 4.26 15 0.1; 6.791- 5.6s 3.06 5.9 11.5 0.1; 7.24- 2.2s 6.75 230 291 0
```

| At each search's result | 8ec9552 | f7c9955 |
| --- | --- | --- |
| Store nodes: ns per packet; busiest | 3,220, 2,115, 1,957; 62, 70, 80% | 1,208, 1,225, 1,340; 60, 61, 60% |
| Instances | 2,452, 1,894, 1,728; 42, 63, 67% | 1,281, 1,285, 1,353; 67, 72, 71% |
| Generator | 760, 705, 650; 50, 80, 84% | 533, 509, 562; 30, 28, 27% |
| Packets per core-second | 79,703, 139,445, 151,363 | 223,836, 220,253, 211,457 |
| Store bytes per flow and replica, at the end; not yet flat | 282, 294, 308 | 424, 352, 355 |
| Busy ns per packet at 3.2 Mpps, all roles | | 3,996, 3,836, 3,739 |
| Saturation, Mpps | | 7.61, 7.71, 6.66 |

The same machine then ran f7c9955 alone, with trials of 2 s, and of 4 s for the faults:

```text
kill and move 7330  5- 1.64 15.7 30.4 0 (1 failover)
small         7331  10+ 1.52 3.34 12.8 0.1; 11+ 1.6 2.87 5 0; 12+ 1.73 3.11 5.5 0; 14- 2.75 6.26 8.8 0
connections   7332  4.9+ 1.11 1.8 4.4 0; 5.6+ 1.27 1.99 3.1 0; 6.3+ 1.42 2.23 3.7 0; 7- 1.74 81.8 121 0
shared        7333  8- 5.37 8.72 11.3 0; 9.5- 12.8 49.8 62 0; 11- 18.9 37.2 48.5 0; 13- 135 271 305 0 (carried 11.8)
separate      7334  4+ 2.08 2.92 3.9 0; 4.5+ 2.33 3.59 8.5 0; 5+ 2.7 4.46 7.8 0
```

`shared` has regressed. These are medians in ms, from two alternating rounds of 1 s on an idle Zen 5 machine:

| Operations/s | 8ec9552 | 87149f9 | The same with `--flush-interval 250us` |
| --- | --- | --- | --- |
| 10 million | 2.0, 2.0 | 4.1, 4.1 | 3.9, 3.6 |
| 13 million | 3.4, 3.5 | 47, 41; both disturbed | 27, 17 |

So the longer flush interval is not the cause. `ShardRequestSender` spaces writes once a round trip exceeds 4 ms, and a
busy leader's queue looks like that. This could explain the second row, but hardly the first. It was not tested.

On that machine, a6e3344 and 87149f9 also ran 6.25 Mpps of `operator` in one layout (12 partitions, 6 threads, 750 µs).
They took 2,127, 2,272 and 2,068 ns per packet, and 2,036, 2,131 and 2,120. So sessions, chain changes, builds and TLS cost
no more than the tuning gained, and the higher rate comes from the layout.

Two runs of the case `move` of `bench/fault_delays` (`mobile`, 3.2 Mpps, seed 7340, nothing withheld) had p99 38.8 and 6.3 ms.
Their longest delays were 36 and 10 ms in the move's first second, and 65 and 13 ms afterwards. A timeout ended the third.

## Faults: 6a9e807

Each row is one `bench/fault_delays --nodes 10 --count 5 --cases CASE -- --workload mobile --rate 3200000 --seed N`,
with `--count 2` for throttles. Ten faults each were planned. The rate is 70% of 4.6 Mpps, the best trial of `mobile`,
and 80% of the 4.0 that always held. A killed node restarts after 1 s. Delays are in ms.

| Case | Seed | p50; p99 | Longest in each fault's first second | From then until the next fault | Lost | Failovers; hedges | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kill-store` | 7400 | 1.6; 19.8 | 40, 17, 11, 18, 17 | 478, 124, 58, 24, 23 | **80,669** | 5; 32 | 0.4% |
| `kill-instance` | 7401 | 1.6; 28.2 | 45, 46, 58, 36, 33 | 72, 144, 34, 45, 50 | 0 | 5; 18 | 0.1% |
| `pause-store` | 7402 | 1.4; 2.1 | 65, 67, 68, 70, 73 | <5, <5, 7, 5, <5 | 0 | 6; 2 | 0.0% |
| `pause-instance` | 7403 | 1.5; 11.3 | 13, 13, 7, 29, 34 | 14, 30, <5, 14, 36 | 0 | 5; 11 | 0.0% |
| `isolate-store` | 7420 | 1.4; 2.1 | 69, 67, 67, 71, 76 | <5, 7, <5, <5, 6 | 0 | 5; 3 | 0.0% |
| `isolate-instance` | 7421 | 1.3; 6.6 | 6, 6, 12, 16, 63 | 12, <5, <5, 8, <5 | 0 | 5; 5 | 0.0% |

| Case | Seed | p50; p99; longest | Longest in the first 2 s | In the next 2 s; share above 5 ms | Lost | Failovers; hedges | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `random-pauses` | 7410 | 1.6; 10.9; 27.9 | | | 0 | 0; 143 | 0.1% |
| `throttle-store-10` | 7412 | 1.5; 3.0; 268 | 268, 232 | 16, 6; 0.20% | 0 | 0; 0 | 0.0% |
| `throttle-instance-10` | 7413 | 1.4; 5.1; 17.3 | 11, 11 | 11, 11; 1.78% | 0 | 0; 9 | 0.0% |

A failover must lose nothing, so the first row is a fault. The packets were lost before the stamp, which is why the run
was verified. The longest delay came after the first restart, so shedding during the repair is a guess; it was not traced.

`bench --workload mobile --seed 7411 --rate 3200000 --duration 12s --overload text --overload-rate 1523810` had no
failover and no unintended drop, with 0.2% withheld. It is far worse than the runs with one partition in `overload.md`.

| Traffic | Packets | Lost | p50; p99; longest, ms |
| --- | --- | --- | --- |
| Added | 13,627,260 | 76.5% | 9.6; 133; 155 |
| Others, before | 4,799,999 | 0 | 1.6; 2.2; 6.3 |
| During | 28,799,606 | **5.48%** | 9.8; 134; 155 |
| The next second | 3,199,976 | 0.79% | 1.7; 52; 126 |
| After | 1,600,001 | 0 | 1.6; 2.4; 3.8 |

`operator` through the kill and the move, for 4 s with seed 7422, gave `6.25- 1.66 13.8 31.2 0`, with one failover and no loss.
Two faults weigh five times as much in the p99 of 4 s as in that of the defined 20 s, which was not run.

Not run on these machines: throttles to 50%, a reload, the overloads `packets` and `flows`, ten minutes without faults,
and the baselines d259490, `--in-process` and Redis.
