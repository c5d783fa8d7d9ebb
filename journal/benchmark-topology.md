# Where the processes run, and the slowest packets

All figures: Zen 3 VM with 32 vCPUs, polling, 400,000 flows, two runs of 2 s. The host's other tenants
move p99 by a factor of two between equal runs, so decisions rest on the median.

## Topology at 2.5 Mpps

| Store nodes, partitions, IDS instances | p50 | p99 |
| --- | --- | --- |
| 12, 24, 4 (one run) | 3.6 ms | 8.0 ms |
| 12, 12, 4 | 3.1, 3.1 | 5.8, 9.4 |
| 12, 12, 4, flush every 750 µs | 3.5, 3.1 | 8.3, 6.3 |
| 12, 10, 5 (shard leaders lead no partition) | 2.8, 2.8 | 6.1, 7.5 |
| 15, 12, 4 (shards on their own replica set) | 2.2, 2.3 | 6.9, 15.0 |
| **15, 12, 6** | 2.2, 2.1 | 7.5, 4.4 |

Nine store nodes saturated at 3 Mpps, and so did 18 with three instances per CPU. Eight of a batch's
22 hops end at a shard's replica, and a shard leader has four more peers than other nodes, so an
otherwise idle replica set for the shards gave the largest gain. The controller does not yet do this by
itself: it follows from the counts that `bench` chooses.

## The slowest packets

Every search failed its first probe at 1.6 Mpps after exactly 0.5 s, with a stall of 20 to 30 ms. My
first guess was table growth, and I segmented the index and the timer heap. That removes a rehash of up
to 8 MB in one step, but I did not measure its gain by itself. The time of the stall fits another cause
better: it is 3 s of stamp time after the flows were opened, when four million attempt timeouts come
due and each heap entry is moved to its row's real deadline. The search now warms up past that point.
The wave itself remains, and shows in `--rate` runs above 2.5 Mpps as delays of 100 ms. A timer wheel
would make it cheaper.

The other tail is the host. Runs in which the vCPUs waited 0.6% of the time for the host had twice the
p99 of runs with 0.1%, because a packet passes about eight vCPUs. One stall fails a 1 s probe, so
searches of one binary ended between 1.3 and 2.9 Mpps; full-length trials now continue upwards.

## Not tried

Instance-to-instance forwarding, io_uring, omitting payload that the IDS will not inspect (the workload
has none), combining same-key shared operations, and replies from shard followers (two hops fewer).

## A suspected regression: longer delays after a store node fails

At 6dcdb28 a killed store node delayed packets by 20 ms, and a cut-off one by 65 ms. At 4fb8714 the
same runs gave 108 and 311 ms, on a busier host. The suspects are the two changes made for separate
machines in between (8b8a83a, the timeout that follows jitter, and 85ad5d3, the backoff of leader
queries), and the return of the cut-off node, which also delayed packets on separate machines.

Three alternating runs of each version cleared the two changes. Killed: 143, 33 and 26 ms before; 30,
20 and 23 ms after. Cut off: 74, 69 and 68 ms before; 72, 74 and 65 ms after. The 143 ms coincided with
the host withholding vCPUs. The 311 ms is unexplained.

## Open: stalls on a machine that returns free memory to its host

On an idle Zen 5 VM with free page reporting, two searches ended at 0.23 and about 0.09 Mpps (the
second was stopped before its verification). Trials at every rate met stalls of 100 to 540 ms. Steal
time was small and there was no compaction stall. One run each at 2 Mpps with a million flows gave
p99 = 474 ms with huge pages and 12 ms with `MALLOC_CONF=thp:default`, at medians of 1.6 and 1.8 ms. So
the suspect is the first touch of a huge page that the host must back again. Two single runs in that
order do not prove it. `prefaulted-heap.md` continues this.
