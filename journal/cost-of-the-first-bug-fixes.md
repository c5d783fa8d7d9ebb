# The cost of the first bug fixes

Commit a408cd7e has 63 commits more than 290a17b4, among them the gateway's new queues and credits, and a second `fdatasync` for each durable change.
Its median busy time per packet is 12% higher and its saturation rate 5% lower, in three runs each whose ranges overlap.
The p50 of RADIUS responses rose from 58–71 ms to 75–111 ms. **The gateway's cost and the p99 at 3.2 Mpps remain unknown.**

## Method

Both commits were built by `scripts/build`, and alternated three times, 290a17b4 first, on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC)
and 128 GiB on a shared host. `$CHAINKEEPER_CAPTURES` had the public rules. Each run was:

```sh
chainkeeper bench --json --workload mobile --rate 3.2e6 --rate 3.2e6 --duration 3s
DURATION_SECONDS=3 scripts/gateway-load mobile xdp-vxlan 4 --rate 4e5 --rate 4e5
chainkeeper bench --json --workload mobile --rate 4.5e6 --rate 7e6 --duration 2s
chainkeeper bench --json --workload reattach --flows 400000 --rate 5e5 \
  --reattach-subscribers 15000 --reattach-duration 6s --reattach-lifetime 5s --duration 12s
```

Busy time is the sum of `busy_seconds` over `packets.offered`, in the second trial at 3.2 Mpps. Saturation is `packets.stamped` over `duration_seconds` at 7 Mpps.
A deep backlog lowers that rate, and neither build is profile-guided, so these figures are not comparable with those of [Performance](../docs/performance.md).

Only the last 2,000 characters of each run's output were kept, and the wrapper script passed on the configuration's warnings, which filled them.
So five runs lost all results of the first two commands but the busy time, and their exit statuses too. The first run of 290a17b4 had no time left for `reattach`.

## `mobile`

Every run of the third command was verified and lost no packet.

| Measure, in the order of the runs | 290a17b4 | a408cd7e | Ratio of medians |
| --- | --- | --- | --- |
| Busy ns per packet at 3.2 Mpps | 5,616; 4,849; 5,144 | 6,339; 5,754; 5,584 | 1.12 |
| p99 at 3.2 Mpps, ms | 3.6; not kept; not kept | Not kept | |
| Saturation, Mpps | 4.18; 4.86; 4.75 | 4.52; 4.63; 4.11 | 0.95 |
| p50 at 4.5 Mpps, ms | 6.0; 2.8; 2.8 | 3.4; 2.9; 40.9 | |
| p99 at 4.5 Mpps, ms | 156; 4.6; 4.7 | 9.3; 37.8; 261 | |
| CPU time that the host withheld at 4.5 and 7 Mpps, at most, % | 0.4; 0.1; 0.0 | 0.1; 0.0; 2.1 (disturbed) | |
| Wall time of the whole run, s | 158 (without `reattach`); 162; 164 | 178; 172; 181 | |

The busy time was higher in every pair, by 13, 19 and 9%, although the medians differ by less than the range of 290a17b4.
290a17b4 held 4.5 Mpps in two of three trials, and a408cd7e in none. No profile was taken. [Simultaneous runs](compute-after-the-bug-fixes.md) later found at most 2%.

## The gateway

Only the first run of 290a17b4 was kept. Its packets passed the check, and none was lost.

| Trial at 0.4 Mpps | Gateway + cluster, µs per packet | p50, p99, longest delay, ms |
| --- | --- | --- |
| First | 4.7 + 10.7 | 3.1, 5.0, 10.5 |
| Second | 4.6 + 7.8 | 3.1, 4.6, 10.4 |

## `reattach`

2,500 subscribers returned per second, half the default rate. Every run was verified, lost no packet and established all 450,000 flows.
Delays are p50, p99 and the longest, in ms.

| Commit, run | RADIUS Starts | Returning subscribers' packets | The others, during the returns | Flushes/s |
| --- | --- | --- | --- | --- |
| a408cd7e, 1 | 84, 155, 210 | 35, 192, 296 | 42, 102, 163 | 12,208 |
| 290a17b4, 2 | 71, 145, 189 | 31, 174, 261 | 37, 99, 163 | 13,009 |
| a408cd7e, 2 | 75, 179, 229 | 31, 188, 278 | 36, 74, 117 | 12,925 |
| 290a17b4, 3 | 58, 110, 140 | 22, 136, 203 | 27, 72, 106 | 13,803 |
| a408cd7e, 3 | 111, 178, 214 | 35, 213, 277 | 41, 91, 126 | 9,147 |

Every RADIUS delay of a408cd7e is above both of 290a17b4, which is consistent with the second `fdatasync`; no run isolated it. The others' ranges overlap.
