# Two CPUs per partition

## Problem

With segments the main job held 4.55 to 4.80 Mpps, on 12 store nodes, 12 instances and 6 generator threads, each
with a CPU. One store node was 95% busy at any rate (`segments.md`).

A ping-pong of one cache line between vCPUs took 40 to 70 ns for a quarter of the pairs, and about 230 ns for
the others. So most neighbors on the packet path are on different chiplets, and the guest cannot see which. A copy
of 812 B between two vCPUs took 105 to 140 ns on Zen 5. The generator's copy into its socket took 113 ns although
its source was cached, presumably because another chiplet had last read those pages. On one CPU it takes 44 to 77.

Unless stated, figures are from 32 Zen 3 vCPUs, `operator`, and trials of 1 to 2 s. **Each table is from another
host, and only rows of one table compare.** `packet-path-measurements.md` has the final runs.

## Layouts

Commit 455d1fc is the prototype. One run per row; p99 in ms.

| Layout; flush interval | 4 Mpps | 5 | 6 | 7 |
| --- | --- | --- | --- | --- |
| 12 + 12 + 6 CPUs; 250 µs (before) | 3.5 | 5.3 | 7.4 | 579 |
| The same; 750 µs | 2.4 | 2.9 | 10.1 | 671 |
| The same; 1,200 µs | 2.9 | 3.1 | 67 | 784 |
| The same, and three store nodes for the shards on one more CPU; 750 µs | 2.0 | 2.5 | 2.9 | 583 |
| 30 partitions, each with generator, leader and instance on one CPU, all polling; 1 ms | 2.7 | 2.7 | 3.5 | 734 |
| The same, but only the instance polls, under `SCHED_IDLE` | 6.5 | 125 | 625 | 1,300 |
| That, with the leader under `SCHED_FIFO`; 1.5 ms | 6.8 | 199 | 604 | 981 |
| 15 partitions; generator and leader share a CPU; the generator sleeps; 750 µs | 2.1 | 2.9 | 3.6 | 8.3 |
| **The same, both polling** (d443616) | 1.9 | 2.6 | 2.8 | 3.9 |

In the last row a packet cost 1,332 ns in the instance, 1,091 in store nodes and 490 in the generator. I had
expected one CPU per partition to win, because it balances the roles for every workload. It has twice the
partitions, and so more and smaller batches, and a follower's answer waits behind an instance's batch.

The flush interval now grows with the rate, from 200 to 800 µs, so that a light load keeps its latency.

Two mistakes cost a measurement each. The plan counted a shard for each of the four functions, found no room, and
silently used the old layout with four threads. Then the store nodes ran in sessions of their own, and Linux gave
the generator's session 6% of each shared CPU.

## Collapse under a backlog

On the next host 7 Mpps failed in three of three runs, with a median of 80 to 480 ms. A packet then cost 1,900 to
2,600 ns in the instance and 1,900 to 2,850 in store nodes, so the cluster carried less than it had held before the
stall, and never recovered.

My guess was that the backlog overflowed the caches. Commit 88d8a92 kept it in the edge, by a bound on the bytes
without an outcome. With 8.5 Mpps offered, three runs each:

| Variant | Store nodes, ns per packet | Carried, Mpps |
| --- | --- | --- |
| No bound | 1,830, 2,079, 1,993 | 7.0, 6.2, 5.9 |
| 2 MiB | 1,321, 1,322, 1,369 | 6.3, 5.9, 5.9 |
| 3 MiB | 1,452, 1,669, 1,413 | 6.0, 5.9, 6.3 |
| 1.5 MiB, batches of 200 kB | 1,293, 1,366, 1,325 | 6.2, 5.7, 6.2 |
| 2 MiB; one receive buffer, and one size class for batches (b48da4f) | 1,174, 1,251, 1,214 | 6.6, 6.4, 6.8 |
| 2 MiB; the second follower gets payload after 2 ms, not 0.6 (a48116b has 1.5) | 1,161, 1,226, 1,239 | 6.4, 6.3, 6.6 |
| 2 MiB; the generator does not write packets that it cannot send | 1,051, 1,296, 1,115 | 7.1, 6.1, 6.8 |

The last row was not kept, because a gateway cannot do that. The bound made packets cheaper and carried no more. I
kept it anyway, which was wrong: no CPU was saturated, so the stages were taking turns.

The larger cause was scheduling. A polling loop yielded only when it had no input, so a generator or leader with a
backlog kept the shared CPU for a whole time slice. The store node that waited is also another partition's
follower. It was even judged slow, and handed its partition to an equally loaded neighbor. With 8 Mpps offered,
after trials at 6.2 and 7:

| Carried, Mpps | Yield when idle | Yield in every iteration (f886df9) |
| --- | --- | --- |
| With the bound | 6.0, 6.1, 7.7 | 5.3\*, 6.0, 6.0 |
| Without (9db66e9) | 5.1\*, 6.0, 8.0 | **8.0, 6.9\*, 8.0** |

\* The host withheld 1 to 2.4% of the CPU time.

The collapse is milder, and not gone: in the second bold run a packet still cost a third more.

## Messages and bytes

`bench --flows 200000 --partitions 3 --store-nodes 3 --threads 1 --rate 500000 --flush-interval 1ms --busy-poll 0s`,
seeds 11 to 13, alternating, all verified, on a busy Zen 5 machine. Counts are those of a network namespace: the
difference between a run of 3 s and one of 1 s. They include heartbeats, and a TCP segment has at most 64 kB. Hops
are counted from the design, for a batch without a remote source's attempt. Busy times include wake-ups.

| | Serial hops | Bytes per packet | TCP segments; datagrams, per 1,000 packets | Store nodes, ns | Instances, ns |
| --- | --- | --- | --- | --- | --- |
| `operator`, 8ec9552 | 22 | 2,874, 2,734, 2,758 | 123, 143, 139; 36, 34, 37 | 2,858, 2,342, 2,852 | 2,245, 1,738, 2,191 |
| Scan state in partitions (9db66e9, separate instances) | 18 | 2,863, 2,746, 2,738 | 87, 122, 126; 33, 35, 37 | 2,690, 2,709, 2,301 | 2,420, 2,141, 1,927 |
| One segment | 12 | 2,684, 2,590, 2,696 | 64, 82, 65; 25, 26, 28 | 2,371, 1,848, 2,099 | 1,817, 1,305, 1,501 |
| `mobile`, separate instances | 18 | 1,266, 1,310, 1,299 | 90, 106, 107; 24, 30, 28 | 2,621, 2,553, 2,413 | 3,837, 2,944, 2,879 |
| `mobile`, one segment | 12 | 1,162, 1,149, 1,141 | 61, 64, 58; 23, 20, 24 | 1,651, 1,906, 1,862 | 2,402, 2,553, 2,482 |

`locality.md` has the counts between hosts, and `payload-bypass.md` those of the bypass.

## Roofline

At 8 Mpps on a quiet host a packet costs 1,130 to 1,170 ns in the instance, and 1,550 to 1,660 on the CPU of leader
and generator. Fifteen such CPUs allow 9.0 to 9.7 Mpps if always busy. The slowest of them is about 15% busier than
the mean, although partitions differ by 3%, and it is 96% busy at 8 Mpps. So the layout is at its limit.

The profile of that CPU, in ns per packet on Zen 5 with six partitions, before b48da4f:

| Work | Generator | Store node |
| --- | --- | --- |
| Kernel copies, and clearing their pages | 67 | 136 |
| The rest of the kernel: lent pages, about 12 large TCP segments and 6 datagrams per batch, small messages | 108 | 315 |
| Copying into the log entry | | 60 |
| Applying deltas on three replicas | | 76 |
| Other user time | 198 | 97 |

Three fifths are the kernel. What is left in user code are items of 2 to 4% each. Not built, by arithmetic:

- Receiving datagrams straight into the entry would save about 3%.
- 18 leaders for 12 instances need 36 partitions, whose smaller batches cost more than the balance gains.
- Followers on the instances' CPUs would gain at most 13%, and each answer would wait behind a batch.
- Letting later functions pass a probe that the NAT has dropped shortens 1 to 5% of the batches by four hops, and
  saves no CPU time.

## What it costs

The generator's CPU time is lower because its leader is next to it, as on a host that runs a gateway and store
nodes. An edge on another machine pays a network instead. And each instance has one partition, so after a kill or a
move one has two: the rate that holds through a failure is little more than half of what the instances could carry.
