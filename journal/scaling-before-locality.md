# Figures on separate machines before segments and locality

These figures stood in docs/scaling.md at commit a6e3344. [Scaling on separate machines](scaling-on-machines.md) has
their history, and [Message load](message-load.md) what followed. The 60-machine command was `bench-cluster --nodes 60
--generators 12 --partitions 72 --instances 8 --instances ids=12 --flush-interval 20ms`.

## Method

Each machine ran one node, and the nodes formed three failure domains. Generators and the control
plane had machines of their own, which the counts exclude. The machines are AMD EPYC virtual machines
on shared hosts. Round trips took 2 to 4 ms through user-space tunnels with a 60,000 B MTU, and the
tunnels and the kernel used several times the CPU of the node itself. The speed of one machine varies by
up to a factor of 2, and each figure is a single run. Search trials lasted 10 s, so a rate with a p99
near 1 s can be up to 10% above what the cluster sustains. Runs are verified unless stated.

## Throughput on 15 to 60 machines

The same 60 one-core machines ran as four clusters of 15, two of 30 and one of 60. Each 15 machines
were 6 store nodes and 9 instances, with 18 partitions, 1 M flows and three generators. The command
above is the one for 60; some searches started a step higher. The figure is the highest
rate with no loss and p99 ≤ 1 s, and linear is the sum of the same machines' clusters of 15.

| Machines | Packets/s | p99 in ms | Share of linear |
| --- | --- | --- | --- |
| 15: A, B, C, D | 125,000; 125,000; 95,000; 119,000 | 659; 428; 480; 927 | |
| 30: A and B, two runs | 252,000; 238,000 | 990; 583 | 101%; 95% |
| 30: C and D | 170,000 | 579 | 79% |
| 60, three runs | 424,000; 424,000; 404,000 | 692; 990; 768 | 91%; 91%; 87% |
| 60 with `--no-load-balancing`, two runs | 424,000; 404,000 | 847; 633 | 91%; 87% |

The fastest store machine of C was lost after the runs of 15 and the first of 60, and C was not
measured again with its replacement. The search has steps of 6%, and passes over a single failed trial:
the last balanced run of 60 failed two at lower rates.

The store nodes are the limit. At 424,000 packets/s:

| Role | Event loop busy | Machine busy, with the tunnel and steal time |
| --- | --- | --- |
| Store node | 43% | 88% |
| Instance | 9 to 11% | 26 to 33% |

**Balancing** gains nothing on these 60 machines, where nearly every store node is close to its limit.
It helps when one machine is slow. With a busy loop on one store machine of each 15:

| Cluster | `--no-load-balancing` | Default | Gain |
| --- | --- | --- | --- |
| A | 100,000 | 112,000 | 12% |
| B | 106,000 | 125,000 | 18% |
| C | 76,000 | 80,000 | 5% |
| D | 101,000 | 112,000 | 11% |

## Faults on 60 machines

**The target of 300 ms after a machine's death is missed on these machines.** At 140,000 packets/s, a
store node's death delayed packets by up to 482 ms, and an instance's by up to 307 ms. No packet was
lost, and both runs were verified: 52.9 M and 39.3 M packets.

The cluster had 24 store nodes and 36 instances on one-core machines, 4 M flows, two spare store nodes
and two spare instances (one in the second run). The commands were the one above,
with these flags for its last line:

```sh
--rate 140000 --duration 300s --seed 812
--rate 70000 --duration 110s --seed 813 --search-from 256000 --search-duration 10s
```

Faults were at least 13 s apart. After a power loss, the machine reset its connections, and its node
restarted as a spare 10 s later. The figures are the longest latencies in `late_seconds`, in ms, and
include the latency without a fault. "Event" covers the second of the fault and the next. "Repair"
lasts until the cluster is healthy, and includes the return of a paused or cut-off node.

| Fault | 140,000 packets/s: event | Repair | 70,000 packets/s: event | Repair |
| --- | --- | --- | --- | --- |
| Power loss of a store node whose set holds the busy shards | 434 | 427 | 354 | 286 |
| Power loss of another store node | 482 | 290 | 301 | 218 |
| Power loss of an instance, during the first store node's repair | 307 | 314 | 323 | 246 |
| Power loss of another instance | 235 | 265 | 176 | 176 |
| A store node destroyed, and in the first run replaced | 321 | 222 | 262 | 218 |
| An instance destroyed | 259 | 276 | 196 | 192 |
| A store node paused for 5 s | 316 | 285 | | |
| An instance paused for 5 s; its own partitions | 246 | 249 | | |
| A store node cannot send for 5 s | 408 | 304 | | |
| A failure domain (20 machines) cut off for 10 s | 505 | 327; 449 at its return | | |
| 1% loss and 1% reordering on every machine for 10 s | 445 | | | |

| Latency in ms | 140,000 packets/s | 70,000 packets/s |
| --- | --- | --- |
| Median; p99, faults included | 71; 197 | 54; 148 |
| Longest of a fault-free second: minimum; median; maximum | 157; 194; 332, over 131 s | 150; 179; 217, over 31 s |
| An unplanned 92 ms stall of a store machine, a second before the instance's pause | 435 | |

The logs and the machines' counters show these contributions:

| Cause | Evidence |
| --- | --- |
| Store machines have little idle CPU at either rate | Without a fault, the median one was 74 to 78% busy, including 11 to 14% steal time. Its event loop was about 25% busy |
| A failover adds to a latency that already reaches about 190 ms | At a store node's death, only partitions that it led exceeded 300 ms |
| One follower usually wins all of a failed leader's groups | In 7 of 8 faults of one store node. The controller spreads them 2 s later |
| The two busy shards share a replica set | That set's repair took 17 and 19 s, with its two remaining machines 88 to 94% busy. Other sets took 6 to 10 s after a death, and stayed under 300 ms |
| A machine's stall of about 100 ms moves its leaderships away and back | The 332 ms and the 435 ms without an injected fault |

After its six deaths, the second run's search reached 339,000 packets/s with a p99 of 275 ms; 360,000
had 1,753 ms. The throughput tables above are from an earlier build on other machines, so the two are
not comparable.

## Scenarios

These figures are from an earlier build.

| Scenario, with 80 partitions | Result |
| --- | --- |
| Hot keys: `--workload shared`, 20 scan detectors, 8 shards | 4.7 M operations/s with a p99 of 977 ms; 2 M/s with 99 ms |
| `scale-out` from 8 to 10 IDS instances | 150,276 packets in flight over 24 switches; all 312 signatures found |
| `long-replay` | 1,929,313 packets replayed; 17,076 repeated operations suppressed |
| A live clock, 24 partitions, `replay` at 15,000 packets/s. Two domains step their clocks by +1 h and −1 h, and four store nodes then pause for 1 s | Every stamp time is within the run's true time. The replayer fell up to 3.3 s behind |

An older build was also verified with a 1,500 B MTU: p99 was 73 ms at 60,000 packets/s.

## A thousand machines

These figures are from an earlier build, which verified on one machine, balanced only packet rates, and
stalled all traffic for 0.6 s once, 60 s after the flows had opened.

943 machines ran nodes: 519 store nodes with 507 partitions, and 424 instances (93 per function, 139
for the IDS, and spares). They had one core each, except the three that held only the shards, which
had eight. Another 45 ran etcd, the controller and the generators. There were 4 M flows.

**The verification of this run is incomplete.** It had re-executed 972 M of 1,133 M packets without
a difference when a time limit ended it, and had not compared the final state. The 60-machine runs
are verified. They used one-core machines of the same type, with 33 store nodes and 30 partitions.

| Machines | p99 ≤ 250 ms | Per machine | p99 ≤ 1 s | Per machine |
| --- | --- | --- | --- | --- |
| 60 | 600,000 packets/s (p99 189 ms) | 10,000 | 938,000 (730 ms) | 15,600 |
| 60, others | 600,000 (191 ms) | 10,000 | 893,000 (667 ms) | 14,900 |
| 943 | 8,680,000 (221 ms) | 9,200: 92% | 9,750,000 (432 ms) | 10,300: 66 to 69% |

The next step on 60 machines was 750,000 packets/s, so the 92% may be as low as 74%. The search on 943
ended on lost packets, at a p99 of 679 ms; a trial at 8,590,000 had lost some too.

| Measure | Result |
| --- | --- |
| Ready | 2.9 s after the last node's start, with the starts spread over 16 s |
| Ten power losses within a minute, at 2 M packets/s | No packet waited over 674 ms, in a trial that includes the stall at 60 s. Median 49 ms, p99 167 ms |
| Share of the partitions that failed over | A store node: 1 of 507 (0.2%). An instance: 3 to 5 (up to 1%). Wrong suspicions and the stall caused 13 more elections and 6 more switches in those 72 s |
| A move of 20% of the NAT's partitions under load | 101 moved; the latency of the two trials that it spans stayed within 674 ms |
| Controller | 5% of a core; at most 13% over 3 s |
| etcd, on 4 cores | 46 to 49% of a core; at most 63% over 3 s |
| The busiest store node with shards, at 9,750,000 packets/s | 58% of a core, and 2.3 cores with the kernel and the tunnel. The rate limiter's shard gets one operation for 5% of the packets |
