# Message load on separate machines

On one-core virtual machines behind user-space tunnels, a machine saturates at about 5,000 packets/s in each
direction, whatever their size. Bytes are cheap by comparison: a generator sent 34 MB/s with 27% of its core.
Unless stated, a figure is one 7 or 8 s trial on 60 such machines, with 4 M flows. The machines changed between
the tables, and their speed varies by up to a factor of 2.

## The best layout of 8ec9552

p99 in ms, with a flush every 20 ms and the shards on three machines without instances.

| Layout | 0.3 Mpps | 0.4 | 0.5 | Verified |
| --- | --- | --- | --- | --- |
| A store node and an instance on each machine | 240 | 253 | 413 | Yes |
| The same, with a flush every 40 ms | 426 | 1,745 | 1,367 | Yes |
| A store node and two instances on each | 223 | 363 | 663 | Yes |
| 39 store machines, 21 instance machines | 202 | 403 | 357 | Cut short by the script |
| 33 store machines, 27 instance machines | 148 | 195 | 763 | Cut short by the script |

## Counts by cause

A preloaded library counted each `sendmsg` and `splice` to another machine by its first message. These are
writes per second of one machine with a store node and an instance, at 20,000 packets/s in the cluster.

| Cause | 8ec9552 | Delays that follow the latency, one segment | Also locality (369be73) | Also fewer heartbeats, flush 30 ms |
| --- | --- | --- | --- | --- |
| Heartbeats and their answers | 971 | 644 | 527 | 250 |
| Stream probes and their answers | 0 | 142 | 112 | 44 |
| Raft | 450 | 296 | 317 | 268 |
| Batches and results | 350 | 96 | 0 | 0 |
| Standby deltas, probes and positions | 409 | 47 | 51 | 47 |
| Egress and its reports | 144 | 51 | 57 | 35 |
| Answers to leader queries | 31 | 12 | 19 | 2 |
| All IP packets sent, TCP acknowledgements included | 2,648 | 1,599 | 1,423 | 920 |
| Median machine busy | 58% | 41% | 37% | 28% |

At 1 Mpps a machine sent 18 MB/s, of which the log was 17.6 and deltas and egress 0.2 each.

- **Fixed delays were tuned for loopback.** Feedback waited 1 or 3 ms for a frame to carry it, a commit index 5 ms,
  and a probe 8 ms. With a batch every 20 ms each left alone. They now grow with the measured latency. That
  change and the single segment were not measured apart.
- **Heartbeats** go every 30 ms if some peer never answers within 0.4 ms. The timeout is then 100 ms, which
  jitter already caused under load. Counting Raft responses as heartbeats was rejected on paper: the loss
  estimate needs consecutive heartbeat numbers, and a follower learns nothing about its own direction.
- **Leader queries** came from a wait that started at the poll before the frame, up to 20 ms too early.

| Build | Highest trial with p99 under 250 ms | Next trial |
| --- | --- | --- |
| Longer delays, one segment, shards beside partitions | 0.6 Mpps: 147 ms | 0.8: 432 ms |
| Locality, shards on their own machines (369be73) | 0.8: 121 ms | 1.0: 487 ms |
| The same with `--heartbeat-interval 30ms --failure-timeout 100ms`, flush 40 ms; unverified | 1.0: 198 ms | 1.2: 1,225 ms |
| Handovers from descheduled nodes; unverified | None | 0.8: 541 ms |
| Those handovers off on one-CPU machines, fewer heartbeats by default; unverified | 1.0: 172 ms | 1.1: 256 ms |

At 369be73 and 0.42 Mpps, two power losses delayed packets by 382 and 169 ms in a verified run.

On one core, load alone makes a node wait for the CPU 30 to 69% of the time. That caused 95 handovers in 40 s.

## An overloaded shard did not recover

The first run of a6e3344 with 57 instances of one segment never opened its flows: it stayed at 1,700 packets/s for
two minutes. A client that had waited 100 ms sent the shard's leader heartbeats, queries and notices. The leader
and its followers then sent each client heartbeats and 9 kB probes. This traffic alone saturated them, so every
client kept waiting. Link checks had been tested with two to four instances.

The clients of a shard now share a budget: their intervals grow with their number. A leader examines a sample of
eight. A new leader announces itself to every instance that has queried it within a minute, so nobody needs to
poll. The first version announced to the senders of logged requests, which missed the standbys: exactly those
that take over when a failure domain is cut.

Requests are spaced too, by six times the round trip above 4 ms. The first bound, 50 µs per client, did nothing
for a one-core leader with 57 clients: after a domain's return, its backlog delayed all partitions by 4 s for 17 s.
A relay tree was rejected on paper, because a one-core relay for 30 clients would itself be saturated.

## Idle partitions

A store node polled every replica in every iteration, and each group had its own phase for heartbeats and ticks.
Now a replica is polled after its input and at its deadline, heartbeats share one grid and so share writes, and
a cluster with 1,000 partitions ticks each once a second. The three were not measured apart. Cores over 5 s with
1,024 partitions and four segments, on 8 CPUs of a busy host, alternating:

| Commit | Three store nodes | Eight instances |
| --- | --- | --- |
| a6e3344 | 0.91; 1.11; 1.50 | 0.33; 0.42; 0.45 |
| 45c2f21 | 0.42; 0.41; 0.47 | 0.34; 0.34; 0.41 |

## The rehearsal on 272 machines

228 hosts carried 1.63 Mpps in 216 partitions, through ten power losses, a domain's cut and a 20% move.

| Commit | Result |
| --- | --- |
| 68623d2 | Verified, but 20,356 packets were lost before the stamp. Two sets had taken a spare from a domain that they already had, and stopped during the cut. Verification then spent 92 s extending one pipeline per round |
| 68623d2, long replay | Only 633,614 packets were replayed, because commits resumed before the standbys had all batches |
| 68623d2, `shared`, 3 shards | Verified. 1 M attempts/s: p99 179 ms; 2 M: 359 ms |
| 45c2f21 | Verified in 25 s, no loss; p99 117 ms, longest 876 ms, 393 ms at the cut. Both scenarios verified |

A `mobile` run on 60 machines lost 0.2 to 0.8% to shedding that took jitter for overload, and failed verification in
the scan detector's state. Shedding now follows the path's normal delay, and the generators' verifiers, which had
assumed a capture clock, were corrected.

## A thousand machines

831 one-core hosts, three 8-core shard hosts, 164 generators, 816 partitions and 4 M flows. The fault schedule was
ten power losses, a 20% move and one domain's cut of about 30 s, which the network took up to 25 s to install.
**No run with that schedule was verified.** These are all the runs. From the second on, the nodes were 45c2f21 with
the change of f9776f0. From the third on, the shard hosts had `--failure-timeout 250ms`.

| Run | Traffic | Verification |
| --- | --- | --- |
| 1. 45c2f21, 6.25 Mpps for 120 s | Carried 3.6 Mpps from the first second, and lost 305 M packets before the stamp | Stopped at 54% of 459 M packets, after 4 minutes |
| 2. No fault; 4, 6.25 and 7.5 Mpps for 8 s each | No loss. p99 1,493, 621 and 512 ms, with wrong shard failovers in the first two | Verified: 162 M packets in 42 s |
| 3 and 4 | Ended by a reset of a generator's connection, without a result | None |
| 5. Faults, 120 s | No loss. Median 109 ms, p99 1,544, longest 3,880 | The same reset, before it began |
| 6. Faults, 96 s; coordinator and generators with the change of f76cd1c | No loss. Median 105 ms, p99 1,267, longest 6,706 | One partition's snapshot did not arrive in 60 s |
| 7. The same for 86 s, with the coordinator outside the cut | 43,337 packets lost before the stamp. Median 118 ms, p99 3,355, longest 14,432 | The final state had not arrived after 56 s, when the budget ended |

- **The shard.** An echo test from 80 machines had given 45,000 requests/s on 8 cores. With 816 real peers the leader's
  machine saturated near 20,000 packets/s each way, while its store node used a third of a core and one sampled host
  was 17% busy. Spacing of 60 ms also pushed waits over the 100 ms that starts link checks, whose handovers resent
  every open request. Both limits now grow with the clients. The leader still sends 70 MB/s at 6.25 Mpps, because an
  operation takes about 100 B in the log. Shorter operations, or tokens granted in advance, were not tried.
  The rehearsal missed this because it had a quarter of the clients and half of the shard's cores.
- **The resets.** The transport replaces a connection that is unacknowledged for 750 ms, and the coordinator's protocol
  repeats nothing. One generator's kernel had counted two such aborts. Runs 6 and 7 kept those connections, and had no reset.
- **The missing snapshots are unexplained.** Runs 1 and 2 read the final state in about 25 s. The candidates are the
  coordinator's tunnel, which reported silent peers; its connections to store nodes, which f76cd1c no longer replaces;
  and a partition that serves no snapshot after the faults. The rehearsal had the same faults and no such stall.
  Test the second first: only the runs with f76cd1c stalled, and TCP stays silent for about as long as a cut lasted.
- **Delays.** Before any fault, each second's longest delay was 0.4 to 0.9 s, mostly in the same few partitions. During
  the power losses it was 1.4 to 2.3 s, so their own effect cannot be separated.

What to change next time: fetch every node's log before giving the machines back, which was not done; let generators
read their own partitions' final state, so that no machine talks to all others; and verify a short run with faults
at full size before a long one.
