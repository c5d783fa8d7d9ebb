# The runs behind the first published figures

## Commit e4c2f76

Machines G to I have 32 Zen 3 vCPUs. The columns are as in the next section, and runs in one row share their wait.
Every run was verified and lost no packet.

| Machine | Run | Seed | Wait | Mpps | Latencies |
| --- | --- | --- | --- | --- | --- |
| G | `baseline` | 1557 | 1.28%\* | 0.521 | 1.95, 3.80, 22.2 |
| G | Search 1 | 829 | 0.02% | 4.492 | 1.84, 3.28, 31.9 |
| G | `baseline` | 4889 | 0.26% | 0.783 | 2.28, 4.23, 18.8 |
| G | Search 2 | 24992 | 0.02% | 4.456 | 1.86, 3.26, 17.5 |
| G | `baseline` | 2662 | 0.35% | 0.783 | 2.26, 4.16, 34.6 |
| G | Search 3 | 14043 | 0.02% | 4.638 | 2.15, 3.79, 25.3 |
| H | `small` | 21604 | 0.27% | 6.702 | 2.06, 4.59, 26.2 |
| H | `connections` | 5037 | 0.02% | 3.886 | 2.56, 4.78, 14.7 |
| H | `shared` | 16529 | 0.03% | 9.286 | 1.63, 4.26, 9.0 |
| H | Kill and move | 16933; 22678; 24033 | 0.62% | 4.426; 4.357; 4.197 | 3.64, 371, 554; 36.7, 1,032, 1,141; 21.6, 1,862, 2,100 |
| H | Instance killed; paused; cut off | 4794; 2882; 26271 | 0.04% | 3.144 | 1.54, 2.57, 8.9; 1.64, 3.18, 60.9; 1.52, 2.69, 54.7 |
| H | Store node killed; paused; cut off | 19015; 9247; 32190 | 0.04% | 3.144 | 1.35, 2.11, 13.9; 1.29, 2.59, 73.3; 1.22, 1.95, 69.4 |
| H | Move | 23313; 29355; 1331 | 0.01% | 3.144 | 1.28, 2.18, 28.2; 1.22, 1.90, 5.6; 1.41, 2.05, 12.8 |
| H | No fault; 400,000 flows; low rate | 28993; 31206; 10433 | 0.01% | 3.144; 3.144; 0.625 | 1.34, 1.92, 3.8; 1.38, 1.97, 9.7; 0.71, 1.12, 4.3 |
| I | ET Open rules; the IDS at 0.99 µs and 94% | 31006 | 0.02% | 5.042 | 2.61, 4.85, 12.3 |
| Zen 5 | 10 minutes | 3107 | 0.44% | 3.144 | 1.38, 6.26, 162.3 |

The kill-and-move runs on H looked like a regression, so I repeated their seeds on I, alternating with c33672e. The new
build was better in each pair. The roles' loads on H were not recorded; saturated IDS instances are my guess.

| Seed | Wait | c33672e | e4c2f76 | e4c2f76, restart after 500 ms |
| --- | --- | --- | --- | --- |
| 16933 | 0.4 to 0.6% | 3.47, 37.2, 83.9 | 2.54, 5.54, 13.5 | 2.79, 7.27, 20.5 |
| 22678 | Under 0.1% | 2.11, 6.29, 18.3 | 2.13, 4.46, 11.2 | 2.11, 4.33, 24.8 |
| 24033 | Under 0.1% | 1.98, 3.97, 23.0 | 1.79, 3.05, 9.5 | 1.96, 3.65, 17.9 |

The other long trials of the searches, as Mpps (seconds, p99). Only each search's last five trials were kept.

| Search | Trials |
| --- | --- |
| 1 | 5.288 (7.6, 12.91); 4.966 (0.8, 40.63); 4.723 (9.1, 8.98); 4.606 (6.8, 7.05) |
| 2 | 4.935 (17.1, 5.44); 4.745 (10.0, 9.50); 4.599 (7.1, 9.24) |
| 3 | 5.064 (4.8, 7.67); 4.756 (17.5, 5.21); 4.302 (20, 2.75); 4.523 (20, 4.36) |
| `small` | 7.318 (1.5, 20.58); 6.873 (2.2, 11.80); 6.216 (20, 3.93); 6.537 (20, 3.70) |
| `connections` | 4.351 (3.7, 6.39); 4.087 (4.2, 6.23); 3.696 (20, 4.33); 3.985 (4.7, 6.09) |
| `shared` | 9.659 (17.6, 5.08) |
| ET Open rules | 5.245 (9.5, 5.60) |

## Commit c33672e

The runs are in order, on fresh virtual machines with 32 Zen 3 vCPUs (CPU family 25, model 1). "Wait" is the
time that the vCPUs waited for the host, as a share of their CPU time; an asterisk marks 1% or more. Latencies
are p50, p99 and the maximum, in ms. Every `bench` on a cluster was verified, and no reported trial lost a packet.
Single faults are at 40% of a trial of 5 s. Pauses and cut-offs last 500 ms.

| Machine | Run | Seed | Wait | Mpps | Latencies | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| C | `baseline` | 474 | 0.91% | 0.427 | 1.78, 3.77, 32.7 | |
| C | Search 1 | 9164 | 0.11% | 4.428 | 2.38, 4.92, 27.4 | 365 B per flow; 4.61 µs busy per packet |
| C | `baseline` | 17481 | 0.52% | 0.783 | 2.31, 4.29, 25.8 | |
| C | Search 2 | 16247 | 0.04% | 4.643 | 2.42, 4.82, 21.8 | 355 B; 4.38 µs |
| C | `baseline` | 18904 | 0.53% | 0.783 | 2.41, 4.65, 24.2 | |
| C | Search 3 | 477 | 0.03% | 4.935 | 2.33, 4.03, 20.6 | 367 B; 4.16 µs |
| D | No fault, 5 s | 11102 | 0.25% | 3.251 | 1.55, 2.72, 9.3 | 307 B; 5.32 µs |
| D | Kill and move, 20 s | 32525 | 0.12% | 4.643 | 2.52, 21.50, 53.5 | Over the limit |
| D | Instance killed | 18893 | 0.55% | 3.251 | 1.60, 3.05, 8.5 | |
| D | Store node killed | 3240 | 0.66% | 3.251 | 1.69, 4.18, 16.7 | |
| D | Instance paused | 27634 | 1.84%\* | 3.251 | 2.36, 48.23, 129.4 | Over the limit |
| D | Store node paused | 18901 | 0.43% | 3.251 | 1.58, 3.34, 75.4 | |
| D | Instance cut off | 2105 | 0.02% | 3.251 | 1.45, 4.62, 64.2 | |
| D | Store node cut off | 9604 | 0.02% | 3.251 | 1.39, 2.51, 68.7 | |
| D | Move | 874 | 0.03% | 3.251 | 1.43, 2.59, 10.5 | |
| D | No fault, 5 s | 27592 | 0.04% | 3.251 | 1.40, 2.56, 9.7 | 307 B; 4.96 µs |
| D | Instance killed | 13773 | 0.03% | 3.251 | 1.40, 2.26, 8.3 | |
| D | Store node killed | 21552 | 0.01% | 3.251 | 1.25, 1.93, 9.9 | |
| D | Instance paused | 9863 | 0.01% | 3.251 | 1.23, 1.87, 59.3 | |
| D | Store node paused | 8939 | 0.01% | 3.251 | 1.25, 2.25, 69.0 | |
| D | Instance cut off | 27997 | 0.01% | 3.251 | 1.26, 2.06, 61.7 | |
| D | Store node cut off | 27218 | 0.01% | 3.251 | 1.28, 2.33, 63.2 | |
| D | Move | 3258 | 0.01% | 3.251 | 1.27, 5.01, 23.8 | Over the limit |
| D | Move | 15272 | 0.03% | 3.251 | 1.46, 2.52, 17.8 | |
| D | 400,000 flows, 5 s | 13642 | 0.01% | 3.251 | 1.17, 2.36, 6.0 | 458 B; 4.36 µs. The wait covers the next two runs too |
| D | Low rate, 10 s | 5680 | | 0.625 | 0.66, 1.06, 5.0 | |
| D | Low rate, 10 s | 20183 | | 0.625 | 0.68, 1.07, 2.7 | |
| D | 10 minutes | 25645 | 0.02% | 3.251 | 1.27, 2.47, 554.2 | 571 B; flat; no failover, but 3,332 packets were replayed |
| E | `--in-process`, 5 s | 32189 | 0.22% | 22.25 | | |
| E | `shared` | 2248 | 0.37% | 6.287 | 2.01, 4.69, 15.2 | The busiest store node at 97% |
| E | `small` | 1421 | 1.14%\* | 4.428 | 2.06, 4.65, 23.1 | Store 94% |
| E | `connections` | 83 | 0.42% | 3.546 | 2.29, 4.39, 15.7 | 506,511 flows/s; IDS 84%, store 88% |
| E | ET Open rules | 12120 | 0.17% | 4.358 | 2.13, 3.82, 29.2 | IDS 0.99 µs, 75%. Rules that need `http.*` are skipped |
| E | Kill and move, 20 s | 10346 | 0.01% | 4.643 | 1.79, 6.95, 64.3 | Over the limit |
| E | `--max-datagram 1472`, 5 s | 16655 | 0.01% | 2.889 | 1.64, 2.72, 5.4 | |
| E | `--max-datagram 1`, 5 s | 4345 | 0.01% | 2.507 | 1.54, 3.54, 17.1 | |
| E | Kill and move, 20 s | 8523 | 0.01% | 4.643 | 1.82, 6.23, 23.3 | Over the limit |
| E | No fault, 20 s | 25083 | 0.02% | 4.643 | 1.82, 3.21, 23.3 | |
| E | Kill and move, 20 s | 14606 | 0.02% | 4.179 | 1.57, 2.51, 13.8 | |
| E | Gateway; command timings; large timings | | 0.11%; 0.10%; 0.13% | | | |
| F | `shared` at cf2dd8d, for comparison | 27807 | 0.29% | 7.489 | 2.47, 4.26, 12.7 | Store 98% |
| F | `shared` | 9549 | 0.46% | 8.130 | 3.00, 4.62, 14.2 | Store 99%. Trials failed at 8.464 and 8.811 Mpps |

The other trials of 20 s in the searches on C and E:

| Search | Mpps | Ended after | p50, p99, maximum |
| --- | --- | --- | --- |
| 1 | 4.606 | 13.3 s | 2.56, 5.57, 20.8 |
| 2 | 4.829 | 3.9 s | 2.41, 24.38, 43.3 |
| 3 | 5.132 | 9.8 s | 2.29, 8.78, 30.6 |
| `shared` on E | 6.540 | 1.1 s | 2.26, 65.27, 113.3 |
| `small` | 4.606 | 16.2 s | 2.24, 5.37, 23.4 |
| `connections` | 3.805 | 5.1 s | 2.88, 6.85, 16.7 |
| `connections` | 3.659 | 9.9 s | 2.65, 5.77, 17.7 |
| `connections` | 3.437 | Held | 2.31, 4.42, 17.2 |
| ET Open rules | 4.061 | Held | 2.28, 4.98, 26.9 |
| ET Open rules | 4.223 | Held | 2.49, 4.85, 20.8 |
| ET Open rules | 4.497 | 13.8 s | 2.67, 5.34, 14.4 |

Each default search ended within 4% of its best probe. The delay of 554 ms was not traced, and the nodes' logs
were not kept. Redis was not measured again.

## Commit cf2dd8d

All are of commit cf2dd8d, on two virtual machines with 32 Zen 3 vCPUs, A and B, in this order. "Wait" is
the time that the vCPUs waited for the host, as a share of their CPU time; runs in one row share one
figure. Latencies are p50, p99 and the maximum, in ms. Every `bench` on a cluster was verified, except
the two that say otherwise.

| Machine | Run | Wait | Mpps | Latencies | Notes |
| --- | --- | --- | --- | --- | --- |
| A | Warm-up, 3 s at 3 Mpps | Unknown | 2.35 | 491, 1,317, 1,479 | 16 instance failovers without a fault. The next run shows how busy the host was |
| A | `baseline` | 29% | 0.001 | 1.55, 4.69, 13.1 | |
| A | Search 1 | 1.7% | 3.918 | 1.86, 3.96, 13.4 | A 330 s limit ended it after the verification and before the result was printed |
| A | `baseline` | 0.3% | 0.783 | 2.38, 4.59, 21.1 | |
| A | Search 2 | 0.01% | 5.064 | 1.66, 3.10, 12.3 | 366 B per flow |
| A | `baseline` | 0.2% | 0.783 | 2.20, 3.95, 21.3 | |
| A | Search 3 | 0.01% | 3.630 | 1.39, 2.15, 12.9 | 404 B per flow |
| B | Warm-up, 3 s each | 1.1% | 0.625; 1.5; 2.5; 3.5 | p99 1.54; 2.09; 2.93; 4.29 | |
| B | Search 4 | 1.4% | 3.131 | 1.58, 3.42, 19.4 | 343 B per flow |
| B | `small` | 0.99% | 5.643 | 2.11, 4.92, 25.2 | The busiest store node at 92% |
| B | `connections` | 0.06% | 3.887 | 2.34, 4.36, 17.7 | 555,175 flows/s; IDS 87%, store 85% |
| B | `shared` | 0.2% | 8.622 | 2.88, 4.92, 9.9 | Not verified: a 160 s limit ended it at 161 of 875 million packets. The workload has one operation per packet |
| B | ET Open rules | 0.03% | 5.043 | 2.62, 4.88, 21.8 | IDS 0.94 µs, 86%. Rules that need `http.*` are skipped |
| B | Kill and move, 20 s | 0.02% | 3.630 | 1.43, 2.52, 19.7 | |
| B | Instance killed; store node killed; instance paused; store node paused | 0.13% | 2.541 | Maximum 9.9; 12.7; 61.7; 68.6 | |
| B | Store node cut off; move; no fault | 0.18% | 2.541 | Maximum 69.1; 15.4; 7.1 | p99 with the move: 4.82 |
| B | 10 s at a low rate; 400,000 flows | 0.16% | 0.625; 2.541 | 0.74, 1.15, 4.3; 1.23, 1.78, 10.9 | 427 B per flow with 400,000 |
| B | `--in-process`; Redis | 0.04% | 23.7 | | Redis: 138,660 and 533,640 operations/s |
| B | 10 minutes | 0.07% | 2.541 | 1.23, 1.88, 112.6 | 500.4 B per flow; no failover |
| B | `--max-datagram 1472`, 5 s | 0.02% | 3.144 | 1.70, 3.67, 15.1 | |
| B | `--max-datagram 1`, 5 s | 0.02% | 2.373 | 1.72, 2.83, 10.2 | |
| B | Command timings; gateway; large timings | 0.02%; 0.04%; 0.5% | | | |
| B | Instance killed; store node killed; instance paused; store node paused | 1.6% | 2.541 | Maximum 25.3; 11.2; 61.6; 103.7 | p99 of the last: 10.35 |
| B | Store node cut off; move | 0.07% | 2.541 | Maximum 59.1; 17.1 | |
| B | Search 5 | 0.1% | 4.302 | 2.03, 4.01, 28.3 | 387 B per flow |

The fixed rates were chosen after search 4, when the median was 3.63 Mpps. Search 5 raised it to 3.96.

### Open questions at that commit

[stalls.md](stalls.md) follows up the first.

**Long trials fail far below the probes, on a quiet host.** In search 3, a probe of 1 s held 6.129 Mpps with a
p99 of 4.39 ms. The full-length trials that followed were:

| Mpps | Ended after | p50, p99, maximum |
| --- | --- | --- |
| 6.129 | 0.3 s | 11.47, 60.29, 66.4 |
| 5.893 | 0.5 s | 4.11, 43.52, 49.0 |
| 5.535 | 2.9 s | 2.57, 14.35, 21.9 |
| 5.006 | 4.0 s | 2.47, 12.06, 26.2 |
| 4.263 | 16.3 s | 1.96, 5.70, 29.0 |
| 3.297 | Held | 1.35, 2.13, 26.7 |
| 3.749 | 8.9 s | 1.53, 12.71, 33.7 |
| 3.515 | Held | 1.41, 2.92, 18.2 |
| 3.630 | Held | 1.39, 2.15, 12.9 |

Search 5 was similar, with a delay of 126 ms at 4.523 Mpps. The median stays low, so these are stalls and
not saturation. No profile was taken. Three alternating runs with the load balancer on and off were meant to
test it as the cause, but the host was busy (0.7 to 1.9% wait), and both sides had a p99 of 17 ms or more. The
balancer did move a leader during one of them.

**The store nodes' resident size** rose from 12,289 to 14,963 MB between the first and last third of the
measured part of the 10-minute run, without faults, while their heaps went from 7,288 to 7,292 MB. A longer
run is needed to tell whether it stops.

**The upward step of the search has no bound.** In search 1 the busy host made the probes end at 0.003 Mpps.
The steps then grew to 0.256, 3.788 and 282.6 Mpps, and the search took about five minutes.

### Not measured

A cut-off instance, a third run of each fault, and the gain of thrifty replication in alternating runs.
