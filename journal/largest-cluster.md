# The largest cluster

## Problem

No run with faults on 1,000 machines was ever verified, and each attempt cost most of a budget. Every cause so far had been a process
whose peers or packets grow with the cluster, on a machine that carries 5,000 packets/s. One machine can show those, if it has that limit.

Up to the last section, all figures are single runs of `scripts/scale-rehearsal` on 16 CPUs of a busy machine (load 25 to 340 on 32 CPUs). Its counts of packets are
reliable, and its delays are not.

## The emulator

The kernel has no netem, and tbf gives a limit but no delay. The delay matters: heartbeats, deferral and shard requests all adapt to the round trip. So each
host has a TUN device, and one program forwards among them, which is also how the virtual machines' tunnels work. It lacks their CPU cost per host, and their
delay of seconds for a peer that was silent for half a minute.

## What talked to everyone

| Cause | Before, at 831 hosts and 164 generators (arithmetic) | Now |
| --- | --- | --- |
| The coordinator read all events and snapshots, and sent them on | 831 peers; all state twice through one machine | Generators read their own. It gets only the shards' order, at about 4 B per entry |
| A scenario sent `WithholdCommits` to every store node, and waited 500 ms | 834 new connections | Through the generators, on their connections |
| Each generator sent its status to every store node | 2,500 packets/s per generator, and 490 per host | Only to its replica sets: 10 peers with 57 hosts |
| `mobile` used datagrams of 1,472 B whatever the MTU | Measured at that MTU: 1,570 datagrams/s per partition at 7,500 packets/s | The route's MTU: 100 |
| The controller repeated a bundle after 250 ms plus its time at 2 MB/s | See below | Not while the previous copy is in transit |

**The bundles.** The public rules take 2 MB per node, and up to 256 MB are sent at once. On a link that needs longer than the interval for that, each
repeat delayed the first copies, which caused more repeats. With 27 nodes and 5,000 packets/s of 1,500 B the cluster was not ready after 90 s, with the
controller's link full throughout. Now it is ready in 18 s. The earlier large runs had the small generated rules, so they did not show this. 1,665 nodes still
need 3.3 GB from the controller, or 40 s at a tunnel's 0.7 Gbit/s. Passing bundles on among peers was not built.

**One cut across the generators.** With a live clock, timers issue shared operations after the traffic has ended, and the verifier needs an order without a gap.
Generators report only a count and an end position for each shard, and read on in rounds of 1 s until the sums agree. That needs a second without such an operation.
With 1,024 partitions the final state took 26 s, and arrived just when the opened flows were 120 s old. The coordinator now pauses the cluster as `save` does, and the same run took 6 s.

**Scenarios.** With `mobile`, both timed out: the edge's credit window kept the backlog in its own queues, so too few packets were ever in flight.
Those trials now bypass the queues. A real gateway therefore builds up no such backlog in the cluster.

**The power cut.** The first plan was to re-execute both sides of the cut. The earlier side has no final state, lacks its last events, and has gaps in the shards' order,
all by design. The verdict therefore checks what R1 and R3 promise of the leases, from the packets that left. It does not check the outcomes after the restart.
With 12 hosts, and etcd and the controller cut too, packets flowed again after 10 s: 1 s without power, 5 s until a controller was elected, 1.5 s for the
disks, and 2.3 s until the partitions had seen all recovered shards.

## Rehearsals of the fault schedule

Each has `mobile`, encrypted links, the disk log, ten power losses, a 20% move and a domain's cut. These are all the runs above 12 hosts.

| Nodes; partitions | Packets/s | Failure timeout | Result |
| --- | --- | --- | --- |
| 117; 57, public rules | 100,000 | Default | Verified, no loss. Median 26 ms and p99 83 ms without faults; longest 480 ms with them |
| 303; 1,024, public rules | | Default | **Never ready,** in 300 s |
| 303; 1,024 | | 1 s | **Stalled** while it opened the flows |
| 303; 1,024, with CPUs reserved for the emulator, and 10 generators instead of 32 | 5,000 | 1 s | Verified, no loss; longest 2.5 s |
| 123; 400 | 2,000 | 500 ms | Verified, no loss; longest 1.3 s |
| 303; 1,024 | 5,000 | 400 ms | Verified, no loss; longest 1.0 s |
| The same, while compilers filled all CPUs (load 340) | 5,000 | 400 ms | Verified, no loss; **longest 10.5 s,** during the move. The cut came after the trial |

The first failure never recovered: the emulator used 3.7 CPUs, and nodes logged 156,000 lossy links and 7,000 failovers. The emulator runs every host's receive path, but got the CPU share of
one process. So load became packet loss, which causes probes and failovers, and so more load. The shards retransmitted a third of their segments in the second. The public rules and the default timeouts were not
tried again at that size. Whether a network that is lossy everywhere sustains such a collapse without shared CPUs is open.

The highest figures of one machine in the fourth run:

| Role | Peers, without and with faults | Packets/s in the busier direction, without faults | Busiest second with faults |
| --- | --- | --- | --- |
| Host, with 7 partitions | 9; 78 | 1,040 | 2,850 |
| Generator, with 102 partitions | 19; 19 | 1,210 | 4,080 |
| Shard host | 154 | 660 | 1,750 |
| Controller; etcd | 155 | 890; 450 | 2,090; 950 |
| Coordinator | 12 | 3 | |
| Idle gateway | 155 | 1,070 | |

A collector sent 2,520 packets/s with 57 partitions.

**A domain's return scatters the standbys.** Its instances have no active partition then, which makes them the best standby of any partition. With 400 partitions one had 24 standbys instead of 7, and briefly
61 peers. With one partition per host the most was 15 peers, so this seems to grow with a host's partitions and not with the cluster. It costs snapshots, and was not changed.

## Packets and hops of a batch

A batch crosses the network six times in sequence: to the leader, the stamp to a follower and back, the commit to a follower and back, and to the edge.
The instance is local. That is three round trips, 9 ms, plus half a flush interval and the pacer's wait. 6% of the batches also wait two round trips for a shard.

Messages per second that one host sends, at 7,500 packets/s and a flush every 10 ms:

| Message | Per second |
| --- | --- |
| Raft appends; their responses | 260; 263 |
| Outcomes | 98 |
| Heartbeats and answers; stream probes and clock queries | 198; 54 |
| Standby deltas, which share a write every 48 ms; their probes and positions | 108; 19 |
| Event replies (under 2 with 816 partitions) | 40 |
| Leader queries; shard requests | 21; 6 |
| Empty TCP segments | 131 |

| Flush interval | Packets/s sent by a host | Median | p99 |
| --- | --- | --- | --- |
| 5 ms | 1,690 | 14.6 ms | 24 ms |
| 10 ms | 1,120 | 17.8 ms | 30 ms |
| 20 ms | 870 | 23.6 ms | 39 ms |

These runs had six hosts, and all meet the target of 30 and 100 ms. A batch costs a host five packets each way. Two further cuts were rejected on paper:

- **The commit waits for the next stamp.** That leaves three packets, and adds about half an interval. Flushing less often gives the same trade without code.
- **Dispatch before the stamp commits.** It saves one round trip of the three, but an instance could then send shared operations for a batch that a new leader discards.

## Model

N hosts have one partition each, and G gateways carry R packets/s together. A gateway flushes every T. The limit L is a machine's packets/s in each direction.

| Process | Packets/s | Largest N for L = 5,000 per core |
| --- | --- | --- |
| Host, with one edge per partition | 600 + 5 / T | Any |
| Controller | 1 per node, from 1,000 nodes on; a host has 2 nodes | 2,500 on one core |
| etcd | 1.4 per node: the keepalive probes of its watch | 1,800 on one core |
| Collector | At most 2,500, because it reads less often: every 0.8 ms × N | Any; events wait 0.8 s at N = 1,000 |
| Shard leader | 10 per host at 7,500 packets/s, divided by `shards` | 2,000 per shard at the 20,000 packets/s that 8 cores carried |
| Gateway | min(R / G, N / T) + 3 N for its status | See below |
| Host, with real gateways | Also min(R / N, G / T) + 3 G | |

**The first limit is the mesh between gateways and leaders.** Routers hash flows to gateways without regard to partitions, so there are G × N streams, and a frame holds
R × T / (G × N) packets. With N = 831, G = 164, 6.25 Mpps and T = 10 ms that is 0.46: nearly every packet is its own datagram, a host gets 6,000 per second and a gateway sends
31,000. On these machines, one-core gateways serve at most 50 partitions at that interval. The generators avoid this only because each has its own partitions, so the runs on 1,000
machines say nothing about gateways at that size. Routing that sends a subscriber range and its public addresses to few gateways would remove the limit, and is not built.

On servers the same formula is mild: 12 servers with 48 gateway threads, 170 partitions, 31 Mpps and T = 0.5 ms have 2 packets in a frame, and 500 µs is a choice.
With such steering, the next limits are etcd and the controller, which need several cores, and then the bound of 4,096 partitions.

## The questions of the runs

| Machines | Run | Question that one machine cannot answer |
| --- | --- | --- |
| 60 | A search for the highest rate of `mobile` at a p99 of 100 ms, and af29a0e on the same machines | What do encryption, the disk log and the tunnel cost one core together? Is the rate twice af29a0e's? |
| 60 | The fault schedule | Does it verify when each host has its own saturated core, and unflushed writes are really lost? It is the gate for 1,000 |
| 60 | A power cut of all | Does every confirmed lease survive disks that drop unflushed writes, and how long is the outage? |
| 1,000 | A short run with faults | Do 1,665 nodes get the public rules, and does the final state arrive? Does a failover meet the tunnels' delay for silent peers? |
| 1,000 | 40 Gbit/s, without and with faults | Is the median 30 ms now that grants have taken the shard off the path? Does the slowest machine set the p99? Is the longest delay under 1 s? |
| 1,000 | The three cases | Do they hold with 831 clients of each shard? |
| 1,000 | The peak | Which saturates first: the generators' tunnels, the hosts' or the shards'? |

## The answers

A request for 1,000 machines was refused, and 500 was the limit. [The time breakdown](time-breakdown-many-machines.md) has that layout, and what was changed. The 60 machines were 42 hosts,
14 generators, three shard hosts and the control plane. These are all the runs, apart from those in [slow-nodes.md](slow-nodes.md#one-cpu-and-stolen-time) and one that a script's error ended at its start.
The first four precede the rule for stolen time.

| Machines | Run | Result |
| --- | --- | --- |
| 60 | b1cef68a at 0.3, 0.7, 1.0, 1.4 and 1.8 Mpps | Verified, no loss. Median 13 to 20 ms; p99 59, 66, 91, 384 and 501 |
| 60 | af29a0e at the first four | Median 19 to 46 ms; p99 142, 169, 105 and 317. **Not verified:** its coordinator ran out of 4 GB |
| 60 | The fault schedule at 0.5 Mpps | Verified, no loss. Longest 803 ms with faults, and 1,231 before the first |
| 60 | A power loss of all hosts, with etcd and the controller killed | Verified: 255,133 port blocks. The hosts were back after 4 s, a controller 3 s later, and the groups 3 s after that. The longest delay was 17.9 s, and 152,149 packets were lost before the stamp |
| 60 | The fault schedule at 0.3 Mpps | Verified, no loss. p99 38 ms, longest 252 |
| 60 | 1.6, 2.0, 2.5 and 3.0 Mpps | Verified. Median 19, 23, 25 and 81 ms. From 2.0 on, single replica sets fell 4 s behind, and 1% was lost |
| 60 | Both scenarios with 42 partitions, twice | The scale-out passed. The replay **failed** its condition: the windows of five partitions hold fewer than a million packets |
| 60 | The replay with 168 partitions; `shared` | Both verified. 2 million attempts/s had a p99 of 71 ms |
| 60 | af8ffe11, a power loss of all hosts, etcd and the controller, at 0.3 Mpps | Verified: 255,129 port blocks. The longest delay was 12.7 s, and 97,437 packets were lost before the stamp |
| 500 | The first start | **Never ready** |
| 500 | The fault schedule at 6.25 Mpps for 100 s | **Verified, no loss:** 694 million packets. Median 17 ms, p99 319. Longest 1.2 s before the cut, and 9.4 s with it |
| 500 | 3.1, three times 6.25, 9.4 and 12.5 Mpps | Verified, no loss. The last two had medians of 33 and 21 ms, and a p99 of 401 and 612 |
| 500 | A scale-out from 324 to 405 instances; a cut of 41 instances | Verified, no loss. 6.7 million packets were in flight in the moves, and 2.7 million were replayed |
| 500 | `shared` with 20 detectors and 162 partitions | Verified: 1.99 million operations/s from 2 million attempts, with a p99 of 127 ms |

At 12.5 Mpps the median host was still 39% idle, and so was the median generator. The slowest of each were saturated, with over 60% of their time withheld. So the slowest machines bound the peak, and no shared resource does.

### Against af29a0e on 60 machines

The commits alternated on the same machines, with a further one of 24 GB for the coordinator. af29a0e had the corrected generator and authenticated links. Neither was built with a profile.
Each trial lasted 10 s, and all six runs were verified. The table has the median and the p99 in ms.

| Mpps | af29a0e | af8ffe11 |
| --- | --- | --- |
| 0.5 | 52, 197; 24, 281; 52, 144 | 13, 40; 12, 33; 12, 27 |
| 1.0 | 58, 204; 33, 102; 40, 222 | 15, 70; 14, 69; 15, 47 |
| 1.4 | 54, 931; 44, 158; 44, 186 | 16, 212; 16, 152; 16, 50 |
| 1.8 | 79, 2,785; 59, 2,852; 66, 1,107. The first two lost 1.1% | 18, 2,097; 17, 459; 18, 287 |

af29a0e met 100 ms at none of these rates, and its p99 does not fall with the rate, so this gives no ratio. If it holds any lower rate, the new build's 1.0 Mpps is over twice that.
Capacity has changed far less than delay: at 1.8 Mpps the median host was 18 to 26% idle before, and is 33 to 36% idle now.

## Through gateways

### The questions

Every run above used generators with partitions of their own. One machine has neither a tunnel's cost per packet nor the cores for 40 Gbit/s through gateways, and 60 machines hold a tenth of that rate. So, on the largest cluster that is lent:

1. Does 40 Gbit/s pass real gateways with default flags, now that frames are spaced? Which spacing results from tens of thousands of streams, and does it leave a p99 of 100 ms?
2. Do ten power losses, a 20% move and a domain's cut lose a packet, or delay one by over 1 s?
3. What fails first above that rate?

### Layout

A request for 1,000 machines was refused again, and **500 were lent.** They were 441 one-core hosts with 432 partitions, 55 edges, three shard hosts and the control machine; those 59 had 8 cores. Each edge ran a
gateway with its default two threads, which divide the partitions, and `bench-routers`. Few large edges keep a leader's 2G / T datagrams per second low: 2,750 with 55 gateways and a spacing of 40 ms, and 5,750 with 115.

The job is `mobile` with 4 million flows, the public rules, the normalizer, encrypted links, the disk log and default flags, except for a `udp_timeout` of 1 h. The builds came from `scripts/build`, with a probe that logs the phases of sampled packets.
The routers check each forwarded packet, but no final state. **No forwarded packet was wrong in any of the six runs,** which sent 3.4 billion.

### Every run

Trials follow each other directly, so each inherits the previous backlog. Delays are in ms, for the median gateway and then the worst. *Lost* includes the segments that the IDS dropped after an earlier loss.
The faults are ten power losses 3 s apart, a move of 20% of the partitions, and a cut of one domain for 20 s, which took 5 s to reach all machines. The last power losses share their trial with the move.

| Build | Mpps | Trial | Median | p99 | Longest | Lost |
| --- | --- | --- | --- | --- | --- | --- |
| 5be4cb41, 15 s | 1.5 | | 40 | 147; 8,657 | 1,050; 11,406 | 0.01% |
| | 3 | | 48 | 202; 7,885 | 1,669; 12,509 | 271 |
| | 4.5 | | 51 | 348; 7,885 | 2,241; 11,592 | 0.04% |
| | 6.25 | | 57 | 2,298; 22,549 | 17,483; 29,589 | 0.2% |
| | 6.25 | | 64 | 6,275; 14,764 | 16,154; 20,727 | 0.2% |
| 5be4cb41, 20 s | 3 | | 34 | 130; 3,943 | 872; 6,162 | 0 |
| | 3 | Power losses | 33 | 242; 5,335 | 6,959; 25,410 | 1 |
| | 3 | Move | 34 | 132; 18,388 | 2,201; 23,610 | 0.07% |
| | 3 | Cut | 40 | 1,887; 14,496 | 17,075; 32,039 | 0.07% |
| | 3 | Return | 45 | 8,925; 20,401 | 19,943; 30,154 | 760 |
| 5be4cb41, 20 s | 6.25 | | 48 | 1,242; 29,528 | 6,134; 33,433 | 0.7% |
| | 6.25 | Power losses | 58 | 566; 41,339 | 6,203; 60,922 | 0.6% |
| | 6.25 | Move | 61 | 902; 48,587 | 4,925; 66,742 | 0.6% |
| | 6.25 | Cut | 84 | 7,583; 59,324 | 33,811; 64,071 | 1.2% |
| | 6.25 | Return | 88 | 21,206; 52,613 | 33,508; 59,677 | 3.1% |
| | 9.4 | | 91 | 19,059; 36,776 | 30,423; 39,840 | 3.9% |
| An experiment on fc2bc162, 15 s | 1.5 | | 30 | 170; 12,885 | 1,244; 19,072 | 0 |
| | 3 | | 32 | 175; 11,006 | 1,265; 15,834 | 0.03% |
| | 4.5 | | 36 | 321; 8,120 | 9,340; 30,722 | 133 |
| | 6.25 | | 105 | 6,442; 27,649 | 16,160; 31,137 | 0.7% |
| | 6.25 | | 51 | 3,372; 21,206 | 15,822; 25,474 | 0.9% |
| **3470d45a,** 20 s | 3 | | 55 | 503; 5,704 | 1,666; 9,477 | 0 |
| | 3 | Power losses | 35 | 127; 367 | 1,309; 1,404 | 0 |
| | 3 | Move | 34 | 123; 549 | 1,473; 1,545 | 0 |
| | 3 | Cut | 61 | 747; 1,694 | 2,780; 29,178 | 24 |
| | 3 | Return | 81 | 839; 16,844 | 2,943; 29,023 | 7 |
| | 6.25 | | 99 | 738; 4,060 | 4,542; 11,629 | 288 |
| **3470d45a,** 20 s | 6.25 | | 98 | 6,040; 26,038 | 14,693; 31,625 | 0.5% |
| | 6.25 | Power losses | 69 | 468; 22,012 | 3,886; 61,116 | 0.4% |
| | 6.25 | Move | 147 | 910; 11,006 | 9,216; 57,019 | 0.4% |
| | 6.25 | Cut | 181 | 3,607; 11,140 | 30,375; 52,859 | 0.6% |
| | 6.25 | Return | 107 | 16,643; 26,172 | 30,636; 38,252 | 1.0% |
| | 9.4 | | 192 | 14,630; 21,475 | 25,474; 33,658 | 2.4% |

**The target is missed on all three counts.** No rate held a p99 of 100 ms, and 40 Gbit/s loses packets even without faults. The experiment waited 2 s instead of 100 ms before a handover for a failed link, and capped the steady clock's lead at 2 ms.
In the last run, the move reported only 25 partitions instead of 86, which was not examined. One host also disappeared as its last trial began; it was either withdrawn or out of memory, and its log went with it.
In the five runs that lost more than 26 packets, up to 1.1% of the planted signatures raised no alert. They were not matched with the lost packets.

### Where the time goes

The limit of the delay is 6 ms, as [before](time-breakdown-through-gateways.md#time-and-limit). That of the rate is 11.7 Mpps, at which the routers' one thread is full, at 4.7 µs per packet.
These are the trials of 3470d45a with the power losses, in ms. *Late* is the mean of the packets above 100 ms, which were 4.5% and 28%.

| Phase | 3 Mpps: median | p90 | p99 | Late | 6.25 Mpps: median | p90 | p99 | Late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| In the gateway | 12.1 | 27 | 49 | 34 | 19.7 | 51 | 2,146 | **425** |
| The edge's link, both ways | 1.3 | 20 | 81 | **52** | 0.8 | 39 | 178 | 40 |
| Gather | 9.5 | 20 | 36 | 21 | 18.8 | 34 | 66 | 28 |
| Stamp | 2.5 | 6 | 21 | 14 | 4.7 | 15 | 84 | 19 |
| Dispatch | 0.6 | 2 | 10 | 8 | 1.4 | 6 | 56 | 9 |
| Process | 0.6 | 2 | 7 | 3 | 1.7 | 7 | 40 | 8 |
| Shards | 0 | 4 | 10 | 4 | 0 | 16 | 76 | 14 |
| Commit | 3.2 | 17 | 39 | 18 | 10.6 | 38 | 85 | 27 |
| Release, with the disk | 0 | 0.1 | 0.2 | 0.2 | 0 | 0.1 | 0.8 | 0.2 |
| Whole | 36.0 | 78 | 162 | 154 | 73.6 | 182 | 2,372 | 569 |
| Packets in the frame | 14 | 34 | 62 | | 35 | 69 | 84 | |

At 3 Mpps, half of the gateways had a p99 of at most 127 ms, 90% of 207, and the last of 367. At 6.25 those figures were 468, 5,838 and 22,012.
The median spacing was 17 to 32 ms at the leaders, and 14 to 25 ms at the gateways, over all runs that were examined. So it grows slowly with the mesh: on 60 machines it is 16 and 12 ms.

| Median machine, percent of one core | Store node or gateway | Instance or routers | Tunnel | Rest | Disk | Withheld | Idle | IP packets/s in; out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Host at 6.25 Mpps | 13 | 9 | 18 | 18 | 0 | 7 | 33 | 2,430; 2,280 |
| Edge, of 800 | 101 | 54 | 44 | 61 | 0 | 100 | 410 | 9,880; 11,090 |
| Shard host, of 800 | 25 | | 38 | 88 | 0 | 50 | 566 | 8,770; 5,910 |

### What stands in the way

The median machine mostly waits, for the next frame. The last ones are slower machines, and the cluster spreads their delay instead of containing it.

| Cause | Measurement | Record |
| --- | --- | --- |
| Slow gateways | In every trial, some edge lost 47 to 64% of its eight cores. At 1.5 Mpps the three with the most had a p99 of 4 to 9 s, against the median's 147 ms | [slow-gateway-backlog](bugs/slow-gateway-backlog.md) |
| Those make leaders hand over | 300 to 1,800 leader changes per minute; 200 to 440 in the experiment | [slow-gateway-handovers](bugs/slow-gateway-handovers.md) |
| Each leader change delays later commits | The commit's p90 is 37 ms at 3 Mpps, and 6.4 in the experiment | [commit-delay-after-leader-change](bugs/commit-delay-after-leader-change.md) |
| Saturated leaders | At 6.25 Mpps a few hosts have no idle time, with 24 to 33% withheld, while the median is 33% idle. Their partitions fall up to 30 s behind | [saturated-leader-backlog](bugs/saturated-leader-backlog.md) |
| A slow shard host | The shards' p90 rose from 4 ms to between 108 and 245 in some trials, for all partitions | [slow-shard-host](bugs/slow-shard-host.md) |
| A gradual cut | 101 to 155 partitions left their instance only at the stall timeout | [gradual-cut-stall](bugs/gradual-cut-stall.md) |

**My wrong guesses.** I expected spacings near 50 ms, and that eight cores would give an edge slack. But the large machines lost more of their time than the one-core hosts: 9 to 26% at the median, against 3 to 14%.
I also expected the experiment to repair the p99. It repaired only the median. Edges with four cores were not tried.
