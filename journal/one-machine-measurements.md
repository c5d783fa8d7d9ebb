# The measurements on one machine after the speed work

Each series alternated with 290a17b4 (0.2.0) three times, 290a17b4 first, on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC) and 128 GiB on a shared host.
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
The third run of a95f0179 **failed an assertion** after it had printed these figures. The message was not kept; the only assertion at that point compares the audit records with the changes, without waiting for the collector.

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
