# Where the time of the main job goes, through gateways

## The question

On 60 one-core machines, gateways held a seventh of the generators' rate, and a host was nearly as busy at 3,300 packets/s as at 24,000. Which process and which kind of message
take a host's and an edge's CPU, in which phases does a packet wait, and why do leaders move without faults? One machine cannot answer: it has neither the tunnels' cost per packet,
nor stolen time, nor a core for each of 42 hosts and 14 gateways. The target is set for these 60 machines, so no smaller cluster answers it either.

## Method

42 one-core hosts in three domains had one partition each. There were three one-core shard hosts, a two-core machine with etcd, the controller and a collector, and 14 two-core edges with a VXLAN gateway and
`bench-routers`. Round trips took 2 ms or more, through user-space tunnels with a 60,000 B MTU. The job is `mobile` with 4 million flows, the public rules, the normalizer, encrypted links, the disk log and default flags.
`tests/network/gateway_site` ran it. Both builds came from `scripts/build`; the newer is 4a32e421 with a probe that logs the phases of every 251st packet.

**These are single runs, which did not alternate.** Each rate lasted 12 s, directly after the lower one, so a trial inherits the backlog of the previous one. Two to five machines ran `perf`.
No forwarded packet was wrong in any run. The control machine lost up to 73% of a core to the hypervisor.

## Time and limit

The cells are the median gateway's median and p99 in ms, and the share of packets that was shed or had not arrived 20 s after the last trial.

| Mpps | 290a17b4 | 4a32e421 | 4a32e421, `--flush-interval 20ms` |
| --- | --- | --- | --- |
| 0.14 | 27, 309 | 26, 160 | 29, 135 |
| 0.56 | 77, 4,681; 1.3% | 95, 11,375; 4.5% | 71, 15,401; 6.4% |
| 1.0 | 166, 20,938; 6.9% | 228, 10,972; 15% | 194, 23,018; 21% |
| 1.4 | 525, 13,959; 20% | 633, 17,482; 35% | 612, 19,730; 46% |

**No rate held a p99 of 100 ms.** A further run with a million flows had a p99 of 4.6 s at 0.28 Mpps. At 0.14 Mpps, while that backlog drained, it lost a host and then a domain for 12 s; the longest delay with the cut was 9.3 s.
The earlier figures without the normalizer were better at 0.56 Mpps, but came from other machines.

- **The limit of the delay is 6 ms:** three round trips in sequence, with no batching and no work.
- **The limit of the rate is about 2.5 Mpps, and the edges set it.** Per packet the routers take 4.7 µs here, and a gateway 4.9 on veth, which leaves 14 × 2 cores, less 7% withheld, and 0.6 µs for the tunnel.
  The hosts' limit is about 7 Mpps: 42 cores less 20% withheld, over 1.6 µs of [computing](roofline.md) and 2.9 µs for the least 1,570 B through the tunnel. That price of 1.8 ns per byte is from a
  linear fit over all hosts and trials, which explains only 68% of their variance.

## Phases

These are sampled packets of 4a32e421, from their arrival at the gateway, in ms. *Late* is the mean of those above 100 ms.

| Phase | 0.14 Mpps: median | p90 | p99 | Late | 0.56 Mpps: median | p90 | p99 | Late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| In the gateway | 0.7 | 2.4 | 7 | 3 | 3.0 | 862 | 13,278 | **1,326** |
| The edge's link, both ways | 2.3 | 14.8 | 45 | 31 | 8.1 | 100 | 499 | 76 |
| Gather | 4.1 | 9.9 | 43 | 16 | 8.3 | 35 | 72 | 20 |
| Stamp | 5.4 | 18.5 | 51 | 28 | 22.1 | 83 | 162 | 57 |
| Dispatch | 1.1 | 7.4 | 51 | 28 | 6.1 | 64 | 152 | 40 |
| Process | 0.3 | 2.0 | 8 | 4 | 3.2 | 33 | 107 | 21 |
| Shards | 0 | 0 | 12 | 3 | 0 | 54 | 154 | 28 |
| Commit | 4.8 | 18.5 | 57 | 35 | 22.3 | 84 | 165 | 60 |
| Release, with the disk | 0.2 | 1.1 | 4 | 2 | 0.8 | 5 | 33 | 4 |
| Whole | 25.5 | 65.4 | 168 | 150 | 94.9 | 1,294 | 13,766 | 1,631 |
| Packets in the frame | 1 | 5 | 11 | | 4 | 18 | 37 | |

At 0.14 Mpps every step between machines is late alike, which points to the queue for a host's core and to no single protocol. Half of the gateways had a p99 of at most 160 ms, 90% of 165, and the last of 166:
each carries every partition, so all share one tail.

## Shares of the machines' time

Medians for 4a32e421, in percent of one core. The tunnel's figure is its process; the rest of the kernel's time is mostly its virtual sockets and interrupts.

| Machine | Mpps | Store node or gateway | Instance or routers | Tunnel | Rest | Disk | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Host | 0.14 | 13 | 5 | 20 | 24 | 0 | 17 | 22 |
| Host | 1.4 | 14 | 13 | 20 | 23 | 0 | 23 | 7 |
| Edge, of 200 | 0.14 | 28 | 13 | 31 | 27 | 0 | 19 | 67 |
| Edge, of 200 | 1.4 | 70 | 47 | 24 | 17 | 0 | 11 | 29 |

A host at 0.14 Mpps takes 190 µs per subscriber packet, or 77 µs for each of its 8,000 IP packets per second. Over two thirds of that is outside our processes, so only fewer messages and bytes can remove it.

### Messages

Per second, on two hosts that led one partition, and on one edge, at 0.14 Mpps with a million flows. Links are encrypted, so a capture tells only the peer, the transport and the size.

| Message | Received | Sent |
| --- | --- | --- |
| Leader: datagrams of the edges | 2,500; 1.4 MB | 2,200 to 2,400; 0.6 MB |
| Leader: TCP with other hosts, which is Raft and standby deltas | 420 to 870; 4 to 5 MB | 490 to 850; 5 MB |
| Leader: empty TCP segments | 150 to 230 | 150 to 250 |
| Leader: heartbeats | 210 | 210 |
| Leader: the control machine and the shards | 70 to 190 | 40 to 160 |
| Edge, for 10,000 packets: frames | 6,500 | 7,900 |
| Edge: datagrams below 200 B | 600 | 840 |

### Bytes

A rehearsal on one machine counted the bytes that a host sends per packet of its partition, with flushes of 10 ms:

| Traffic | Bytes |
| --- | --- |
| Each acknowledgement follows the arrival of its data, as in these runs | 1,200 |
| Both are sent at once, as `bench` does | 616 |
| The first, with `normalize = false` | 608 |

So the normalizer's copies double the traffic between hosts, and `bench` does not show it. The copies travel in the deltas, although the followers have those bytes in their log. At 1.4 Mpps a host would send 40 MB/s.

## Why the last ones were last

**They had more work.** Spacing the frames by 20 ms nearly halved the median host's messages at 0.56 Mpps and left it 22% idle, yet the cluster collapsed as before. Only three hosts were under 5% idle.
They received 9,000 to 11,600 datagrams per second, against the median's 1,400, although 14 gateways flush a partition only 700 times. So a backlog ignores the flush interval.
Single partitions fell 30 s behind.

| Partitions that a host led, at 0.14 Mpps | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Hosts | 18 | 15 | 7 | 2 |
| Idle, percent | 38 | 21 | 14 | 7 |

The logs name only the leaders that changed, so seven partitions are missing in that count.

**Leaders moved 30 to 155 times per minute without a fault.** The median host lost 17 to 26% of its time to the hypervisor, the 90th percentile 26 to 46%, and the worst 54 to 65%.
In the 48 s of 4a32e421 there were 98 changes: 26 handovers for being descheduled, 3 failures and 3 moves of the balancer. The other 66 have no logged reason; from their order, many seem to be returns to the planned node.
Instances switched 43 times, 26 of them for being descheduled. One partition changed its leader five times in 6 s.
The balancer also moved whole groups: one run ended with three hosts that held six replicas, and two that held none.

## The routers' own cost

They take 4.7 µs per packet at 100,000 packets/s, and 45% of that is `sendmmsg`, which includes the gateway's receive path on loopback. The edges were still 26 to 31% idle in the highest trial, but only half of its packets returned.
If all return, an edge will be nearly full. The longest lag of a sender was 9 to 66 ms on the median edge, and is part of the delays above.

| Change | Effect |
| --- | --- |
| Polling every 500 µs instead of 50 | 37% to 28% of a core, in one rehearsal each. 1 ms gave 27% |
| Rings that share 64 MiB, and one slot per tag | 88 MB instead of 735 for 42 partitions, by arithmetic |
| One source port | One `sendmmsg` per poll instead of up to 16. Not measured by itself |
| Sorting a poll's packets by size, for longer GSO runs | Not built: an estimated 4% of an edge, and it would flatter the gateway's receive path |

The same machines cannot switch builds within a minute: the opening of 4 million flows takes 500 round trips of each stream, which was 94 to 118 s.

## After frame spacing

### The questions

On the same 60 machines, in alternating runs: which rate do 290a17b4 and the new build hold at a p99 of 100 ms, and how long do a host's power loss and a domain's cut delay packets at 70% of the new build's rate?

### Method

The layout and the job are as above, on newly lent machines, with a `udp_timeout` of 1 h. The new build is 0ca72181. Both came from `scripts/build`, without the probe. They alternated, old first, and each pair had a new seed.
Trials lasted 20 s. No forwarded packet was wrong, and every planted signature alerted in the four runs that lost under 6,000 packets. **These machines were slow, and became slower:** the median edge lost 7 to 34% of its two cores, and several edges about half.
A run with `normalize = false` did not fit; [frame-spacing.md](frame-spacing.md#on-60-machines) has one from other machines.

### Every run

Cells are the p99 in ms of the median gateway and of the worst, and then the percent of the worst one's machine that was withheld. A number in bold counts lost packets.

| Mpps | Old, 1 | New, 1 | Old, 2 | New, 2 | Old, 3 | New, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.03 | 48; 149; 50 | | 58; 130; 57 | | 74; 141; 50 | |
| 0.06 | 55; 202; 60 | | | | | |
| 0.1 | 63; 177; 54 | | 67; 135; 59 | | 151; 256; 53 | |
| 0.14 | 87; 319; 59 | | 86; 237; 51 | 112; 159; 52 | 177; 249; 51 | 110; 204; 47 |
| 0.2 | | | 380; 428; 56 | | 200; 331; 51 | |
| 0.28 | | 91; 170; 57 | | 109; 210; 37 | | 112; 165; 43 |
| 0.39 | 272; 1,141; 46 | | 2,919; 5,033; 51 | 178; 407; 63 | 1,028; 2,902; 49; **1** | 158; 340; 50 |
| 0.56 | | 132; 348; 50 | | 152; 2,819; 57; **2,586** | | 117; 671; 40 |
| 0.7 | | 203; 1,267; 52 | | 231; 10,268; 53; **328,697** | | 329; 5,335; 43; **3,993** |
| 0.8 | | 187; 8,422; 50; **79,273** | | 159; 8,556; 43; **21,167** | | |
| 1.0 | | 463; 9,127; 31; **3.9%** | | | | |
| 1.4 | | 12,751; 25,099; 34; **10.5%** | | | | |

The second new run's 0.8 Mpps, and the third one's 0.56 and 0.7, followed the faults. Higher rates were dropped from the later runs, since the limit was already bracketed.

- **The target of 1.4 Mpps is missed.** Judged by the worst gateway, neither build held 100 ms at any rate that it was offered, so there is no ratio.
- Judged by the median gateway, the old build held 0.14, 0.14 and 0.03 Mpps. The new one held 0.28 once, and twice missed even 0.14 by about 10 ms. It was not offered less.
- The new build's p99 hardly grows up to 0.56 Mpps, while the old one's is 0.3 to 2.9 s at 0.39. But the spacing costs delay at a light load: the median at 0.14 Mpps was 32 and 33 ms, against 23, 23 and 31.
- On faster machines, 5be4cb41 had 76 and 102 ms at 0.56 Mpps. To exclude a regression since then, 3470d45a ran once here: 81, 185 and 159 ms at the median gateway for 0.28, 0.56 and 0.7 Mpps, with one gateway shedding from 0.56 on. So the machines explain most of the difference.

### Faults

They ran at 0.39 Mpps, which is 70% of what the faster machines nearly held, and above what these held. Cells are the trial's longest delay in seconds, at the median gateway and the worst, and its lost packets.

| Run | Without a fault | A host's power loss | A domain's cut |
| --- | --- | --- | --- |
| Old, 1 | 1.6; 3.2 | 2.6; 3.4 | 13.3; 13.4; **5,652** |
| New, 1 | 1.1; 1.1; **53,313** | 0.8; 0.9; **33,423** | 13.8; 20.3; **28,627** |
| Old, 2 | 8.9; 11.2 | 4.6; 8.4; **317** | 5.5; 13.4; **1,036** |
| New, 2 | 0.6; 0.8 | 0.5; 1.0; **4,181** | 1.0; 15.3; **39,190** |
| Old, 3 | 6.9; 11.2; **1** | 7.9; 12.4; **560** | 9.7; 13.5; **216** |
| New, 3 | 0.5; 0.6 | 0.8; 2.5 | 1.4; 3.8 |

**The target of 1 s is missed.** In the first pair, a cut of 12 s came 16 s after the host's restart, and [stopped that host's groups](bugs/cut-after-restart.md). The later pairs had a cut of 10 s first, so their trial with the power loss includes the domain's return.
The first two new runs are also marred by my order of trials: an overload preceded the faults. Gateways still had its backlog, and the routers never resend, so the IDS drops the later segments of a flow that has lost one. Only the third new run measures the faults alone.

### Where the time goes

The limits are still 6 ms and about 2.5 Mpps. The phases are from the run of 3470d45a on these machines, in ms. *Late* is the mean of the packets above 100 ms, which were 1.9% and 13%.

| Phase | 0.28 Mpps: median | p90 | p99 | Late | 0.56 Mpps: median | p90 | p99 | Late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| In the gateway | 11.2 | 24 | 54 | **51** | 13.8 | 52 | 4,018 | **826** |
| The edge's link, both ways | 1.4 | 13 | 48 | **46** | 1.5 | 22 | 78 | 31 |
| Gather | 6.9 | 12 | 21 | 13 | 8.3 | 17 | 35 | 14 |
| Stamp | 2.7 | 7 | 16 | 10 | 3.3 | 9 | 31 | 10 |
| Dispatch | 0.4 | 1 | 6 | 4 | 0.6 | 2 | 24 | 6 |
| Process | 0.5 | 1 | 6 | 4 | 1.0 | 3 | 25 | 7 |
| Shards | 0 | 4 | 8 | 3 | 0 | 10 | 39 | 10 |
| Commit | 2.7 | 6 | 16 | 9 | 3.4 | 9 | 32 | 10 |
| Release, with the disk | 0 | 0 | 0.1 | 0.2 | 0 | 0 | 0.1 | 0.1 |
| Whole | 29.0 | 57 | 124 | 139 | 38.3 | 136 | 4,081 | 914 |
| Packets in the frame | 12 | 22 | 36 | | 24 | 47 | 77 | |

At 0.28 Mpps, half of the gateways had a p99 of at most 81 ms, 90% of 171, and the last of 255. At 0.56 those figures were 185, 604 and 9,999. The shares are from the third pair at 0.39 Mpps.

| Median machine, percent of one core | Store node or gateway | Instance or routers | Tunnel | Rest | Disk | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Host, old | 14 | 9 | 21 | 22 | 0 | 22 | 16 |
| Host, new | 12 | 9 | 16 | 13 | 0 | 10 | 38 |
| Edge, old, of 200 | 38 | 21 | 31 | 17 | 0 | 50 | 43 |
| Edge, new, of 200 | 28 | 22 | 16 | 10 | 0 | 53 | 61 |

### What stands in the way

**The last ones are now the slow edges, and no longer the hosts.** In the first new run no host was under 5% idle up to 1.0 Mpps; they mostly wait for the next frame. A late packet spends 70 to 94% of its time in its gateway or on that link.
An edge that loses half of its time [falls behind and sheds](bugs/slow-gateway-backlog.md) from 40,000 to 57,000 packets/s on, and the routers give each gateway the same share whatever its speed. They also run on that machine: the longest lag of a sender was 22 to 47 ms on the median edge,
and is part of every delay. At 1.4 Mpps the hosts saturate too, from [the normalizer's copies](frame-spacing.md#what-stands-in-the-way).
