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

## After the changes

This is commit dd680369, built by `scripts/optimize`, on a Zen 3 host that withheld under 0.1% of the time. It is another host than those above, and the build differs too, so the
differences are not the gains of single changes.

| Busy ns per packet | Instances | Store nodes | Generator | Sum |
| --- | --- | --- | --- | --- |
| At 4.64 Mpps | 2,256 | 1,319 | 772 | 4,347 |
| The limit | 690 | 590 | 350 | 1,630 |

That is 2.7 times the limit. The shares are from `perf` at 3.2 Mpps.

| CPUs | Computing | Encrypting | In sockets | Waiting, as above |
| --- | --- | --- | --- | --- |
| With an instance | 42% | 1% | 4% | 53% |
| With a store node and a generator thread | 34% | 8% | 22% | 36% |

The phases are from a trial of 6 s at 4.64 Mpps, whose packets had a p99 of 5.7 ms. The search before it had held that rate.

| Phase, µs | Median | p90 | p99 | Longest | Mean in the 2.9% of batches above 5 ms |
| --- | --- | --- | --- | --- | --- |
| At the edge | 2,228 | 2,359 | 2,490 | 9,835 | 2,263 |
| Gather | 40 | 81 | 147 | 3,812 | 107 |
| Stamp | 180 | 327 | 589 | 6,323 | 320 |
| Dispatch, with the instance's queue | 204 | 655 | 2,490 | 15,174 | **2,327** |
| Process | 557 | 786 | 1,048 | 7,061 | 926 |
| Shards | 0 | 0 | 409 | 15,368 | 296 |
| Commit | 221 | 425 | 720 | 6,575 | 410 |
| Release, with the disk | 0 | 0 | 1 | 2,810 | 6 |
| The edge's link | 102 | 196 | 311 | 4,993 | 180 |
| Whole | 3,670 | 4,456 | 6,815 | 27,976 | 6,839 |

The last ones still wait in an instance's queue. The busiest instance was 88% busy, against a mean of 70%, [for more work and a slower vCPU](offloading-batches.md#more-work-or-a-slower-vcpu).

**What stands in the way.** Three times af29a0e is 7.1 to 8.2 Mpps on this host. On 30 CPUs that are 85% busy, that allows 3.1 to 3.6 µs per packet, against 4.3. But the rate fails when the mean is at 70%.
With the instances as even as the leaders, it would be about a tenth higher. The rest needs a fifth less time in both roles.

### The searches of dd680369

These are the trials of up to 20 s, in order: Mpps, and p99 in ms. A failed one ends early. The seeds were 61 to 63, and every run was verified.

| Run | Trials |
| --- | --- |
| af29a0e, first | 2.21: 4.9; 2.30: 4.8; 2.45: 5.2; **2.38: 4.9** |
| dd680369, first | 3.41: 3.6; 3.55: 3.6; 3.78: 3.9; 4.18: 4.2; 4.91: 4.8; 6.35: 80; 5.58: 48; 5.24: 5.01; **5.07: 4.6** |
| af29a0e, second | 2.63: 4.2; **2.74: 4.0**; 2.92: 5.9; 2.83: 6.0 |
| dd680369, second | 5.50: 28; **5.29: 4.8** |
| af29a0e, third | 3.00: 5.8; 2.88: 6.0; **2.71: 4.9**; 2.79: 5.3 |
| dd680369, third | 4.83: 9.2; **4.64: 4.7** |

In the first search of dd680369, nine probes in a row failed, down to 3.34 Mpps, with the time withheld under 0.5%. [A later section](#probes-that-fail-in-a-row) has what is known.
The first run of af29a0e had alerts for 25,736 of 25,741 signatures, which its check allows after shed packets; the other runs had all.
Only af29a0e's generator still passes its backlog through the [fair queue](cpu-plan.md#the-generators-queue), which lowers its saturation rate and may lengthen its delays after a kill.

## Release 0.2.0 on a slower host

This is commit 9d803e90 before its last rebase, built by `scripts/optimize`. Each workload had one verified search with trials of 3 s, encrypted links and a 1,500 B MTU. No change since dd680369 aimed at the cost of the store nodes or the
generator, and both took 24 to 40% longer here, in smaller batches. I infer a slower host. No other commit ran on it, so these figures show no gain or loss of the code. It withheld 0.4 to 4.4% of the time during `mobile`, up to 1.1% during `operator`, and at most 0.5% afterwards.

| Workload | Holds; saturates, Mpps | Instances; store nodes; generator, ns per packet | Instances busy: mean, most | Leaders' CPUs busy | Where late batches wait |
| --- | --- | --- | --- | --- | --- |
| `mobile`, disturbed | 3.70; 4.66 | 2,777; 1,845; 961 | 69, 76% | 69% | Dispatch |
| `operator` | 4.22; 4.36 | 1,700; 2,296; 920 | 60, 66% | 75% | Stamp and commit |
| `connections` | 4.74; 5.87, which are 0.68 and 0.84 million flows/s | 2,375; 1,406; 334 | 75, 86% | 55% | Dispatch |
| `small` | 11.9; 12.5 | 956; 529; 223 | 76, 92% | 59% | Dispatch |
| `shared` | 8.3; 13.1 | 548; 993; 196 | 23, 27% | The hot shard's: 75% | Shards |

`mobile` takes 5,583 ns, or 3.4 times the limit of 1,630. Its phases at 3.70 Mpps:

| Phase, µs | Median | p90 | p99 | Longest | Mean in the 2.0% of batches above 5 ms |
| --- | --- | --- | --- | --- | --- |
| At the edge | 2,228 | 2,359 | 2,490 | 6,200 | 2,342 |
| Gather | 38 | 77 | 155 | 1,811 | 99 |
| Stamp | 221 | 376 | 753 | 3,900 | 599 |
| Dispatch, with the instance's queue | 212 | 589 | 1,507 | 5,023 | **1,340** |
| Process | 524 | 753 | 1,048 | 3,016 | 736 |
| Shards | 0 | 0 | 253 | 3,129 | 76 |
| Commit | 262 | 475 | 819 | 2,849 | 619 |
| Release, with the disk | 0 | 0 | 1 | 2,600 | 3 |
| The edge's link | 118 | 212 | 344 | 1,677 | 226 |
| Whole | 3,670 | 4,194 | 5,767 | 12,507 | 6,044 |

**What stands in the way.** Both roles are equally busy, and the rate that holds is 80 to 90% of saturation. So even a perfect balance [gains under a tenth](offloading-batches.md), and three times af29a0e needs a third
less time in both roles. Neither has [an item that large](roofline.md#the-leaders-cpu-at-the-end).

### Probes that fail in a row

A failed trial now prints its late phase, its latest partition and the switches so far. In this search of `mobile`, 17 probes in a row failed, **again down to 3.34 Mpps**. There was no failover, switch or move in between, and
in the first probes no partition had a fifth of the late packets. The host withheld 0.7 to 4.4%.

So 3.34 is no capacity. It is where the bisection ends when 3.2 holds and every probe above fails; I had taken it for two thirds of 5.07, an instance with a third partition. A probe of 1 s ends at 10 ms of late packets, so it builds no backlog
that could last. The earlier search withheld under 0.5% and kept no such lines, so the host is its likely cause, but not a proven one.

Two states do outlast their cause. [False stalls](suspicion-under-overload.md#a-queue-behind-another-partition) in a deep overload are repaired. A node that is slow for 200 ms loses its partitions for a penalty of at least 1 s, by design:
with `operator` on three leaders at 75%, three of four following trials still had a p99 of 9 to 100 ms.

## The published searches

Commit 46eaca09, built by `scripts/optimize`, alternated with af29a0e on one otherwise idle machine. That is af29a0e with the corrected generator (6639314e), built by `scripts/build`.
Each run was `bench --workload mobile --max-datagram 1472 --seed SEED --faults FILE` with `CHAINKEEPER_AUTHENTICATE_PACKETS=1`. The file restarts `store:1` at 0.15 and `ids:2` at 0.6, each after 1 s.
Every run was verified. The host withheld 0.4% of the CPU time in the first probe at 5.49 Mpps, and under 0.1% in every other trial.

| Commit, seed | Highest rate, Mpps | Saturation, Mpps | Busy ns per packet at 3.2 Mpps | Kills at 70%, no loss: p99, longest delay in ms | Alerts, of planted signatures |
| --- | --- | --- | --- | --- | --- |
| af29a0e, 81 | 2.299 | 3.45 | 7,839 | 137.4, 387.9 | All 23,228 |
| 46eaca09, 81 | **4.740** | 5.75 | 4,376 | 3.4, 24.5 | All 53,934 |
| af29a0e, 82 | 2.522 | 3.57 | 7,103 | 23.1, 204.1 | 14,542 of 14,543, which its check allows after shed packets |
| 46eaca09, 82 | **4.309** | 5.00 | 4,573 | 3.7, 16.5 | All 45,609 |
| af29a0e, 83 | 2.415 | 3.32 | 7,791 | 14.0, 28.0 | All 15,206 |
| 46eaca09, 83 | **4.346** | 5.63 | 4,694 | 3.2, 11.4 | All 47,570 |

The ratios of the rates are 2.06, 1.71 and 1.80, and the busy time is 56, 64 and 60% of af29a0e's. [Commit dd680369](#the-searches-of-dd680369) held 4.64 to 5.29 Mpps on another machine, where af29a0e was faster too; its ratios were 2.13, 1.93 and 1.71.
The two ranges of ratios overlap and the busy times are alike, so these runs show neither a gain nor a loss since then.

The search with seed 83 counted 2 failovers before the trial with the kills. The output that was kept does not show in which trial, or why. The other two searches of 46eaca09 counted none.

These are all trials before the kills, in order: Mpps, and p99 in ms, both truncated. Those in bold held. The first probe measures the busy time.

| Commit, seed | Probes of up to 2 s | Trials of up to 20 s | Saturation trials of 2 s |
| --- | --- | --- | --- |
| af29a0e, 81 | 3.20: 31.4; **0.80: 2.2**; 1.60: 8.3; **1.60: 3.2**; 3.20: 11.6; 3.20: 13.8; **2.26: 4.8**; 2.69: 7.4; 2.69: 6.3; 2.46: 5.2; **2.46: 4.7**; 2.57: 5.5; 2.57: 15.9; 2.52: 6.0; 2.52: 5.8 | 2.46: 5.2; 2.37: 6.1; **2.22: 3.9**; **2.29: 4.7** | 2.52: 5.9; 2.90: 10.4; 3.49: 96.4; 4.36: 574.6 |
| 46eaca09, 81 | **3.20: 3.3**; **0.80: 1.0**; **1.60: 1.6**; **3.20: 3.3**; 6.40: 10.2; 6.40: 12.5; **4.52: 3.7**; **5.38: 4.9**; 5.86: 9.0; 5.86: 11.0; 5.62: 11.4; 5.62: 10.4; 5.49: 8.5; 5.49: 6.8 | 5.38: 24.5; 5.17: 34.8; 4.85: 5.2; **4.39: 3.8**; **4.62: 4.1**; **4.73: 3.9** | 5.21: 17.4; 5.99: 126.3; 7.19: 721.4 |
| af29a0e, 82 | 3.20: 18.0; **0.80: 1.8**; **1.60: 2.8**; 3.20: 8.5; 3.20: 9.8; **2.26: 3.5**; 2.69: 5.4; 2.69: 5.9; **2.46: 4.2**; 2.57: 5.4; 2.57: 5.4; **2.52: 4.9** | **2.52: 4.9**; 2.62: 6.6 | 2.77: 7.0; 3.18: 9.9; 3.82: 223.3 |
| 46eaca09, 82 | **3.20: 3.3**; **0.80: 1.0**; **1.60: 1.7**; **3.20: 3.4**; 6.40: 11.8; 6.40: 16.2; **4.52: 4.6**; 5.38: 12.1; 5.38: 11.1; 4.93: 5.9; 4.93: 5.3; 4.72: 5.0; 4.72: 5.2; **4.62: 4.9** | 4.62: 5.5; 4.44: 5.4; **4.17: 4.1**; **4.30: 4.4** | 4.74: 28.4; 5.45: 274.7 |
| af29a0e, 83 | 3.20: 86.5; **0.80: 2.0**; **1.60: 3.0**; 3.20: 13.6; 3.20: 11.1; **2.26: 4.2**; 2.69: 6.8; 2.69: 6.2; 2.46: 5.3; 2.46: 5.8; **2.36: 4.7**; 2.41: 5.2; **2.41: 4.2** | **2.41: 4.8**; 2.51: 6.4 | 2.65: 21.5; 3.05: 69.7; 3.66: 248.5 |
| 46eaca09, 83 | **3.20: 3.3**; **0.80: 1.1**; **1.60: 1.7**; **3.20: 3.4**; 6.40: 12.2; 6.40: 12.9; **4.52: 4.0**; 5.38: 8.5; 5.38: 7.8; 4.93: 6.5; **4.93: 4.3**; 5.15: 5.0; 5.15: 5.9; 5.04: 6.8; 5.04: 11.6 | 4.93: 9.9; 4.74: 16.1; 4.45: 7.3; **4.03: 4.1**; **4.23: 4.0**; **4.34: 3.7** | **4.78: 4.4**; 5.49: 69.2; 6.59: 457.1 |

### With NAT64

After each search of 46eaca09, a new cluster ran one trial of 20 s with `--nat64-percent 50`, at 90% of that search's result. All three were verified, lost no packet and alerted on every planted signature. One missed the p99 limit.

| Seed | Mpps | Median, p99, longest delay in ms | p99 ≤ 5 ms |
| --- | --- | --- | --- |
| 81 | 4.27 | 2.6, 4.4, 54.3 | Met |
| 82 | 3.88 | 2.6, 5.5, 30.1 | **Missed** |
| 83 | 3.91 | 2.2, 3.5, 12.8 | Met |
