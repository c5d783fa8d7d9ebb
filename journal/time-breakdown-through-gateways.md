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
