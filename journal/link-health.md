# One notion of a link's health

## Problem

Commit 8ec9552 judged a peer by small UDP heartbeats, although most data takes TCP, and it moved a
leader only if the leader lost its quorum. `scripts/fault-matrix` shows the result. With cuts of 10 s:

| Cut | Longest delay (s) | `status` |
| --- | --- | --- |
| A leader from the gateway | 10.1 | `healthy` |
| A leader from both instances of a function | 10.2 | `unavailable` |
| A shard's leader from them | 10.2 | `unavailable` |
| Two of three racks from each other | 10.5 | `degraded`, which meant "all traffic flows" |
| TCP only, a leader from its active instance | 0.5 | `healthy` |

In the last case each new probe restarted the timeout of the previous one, so the leader returned to
the unreachable instance. Longer cuts had given delays of up to 41 s. `InstanceLink` had six jobs, so
0e5c5a1 split it first. The mechanism is 5f406f8, and the controller's part is 1cfaa3b.

## Detection

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A timeout in each protocol | There were three already, and none told placement or `status` anything |
| Heartbeats on the connection, with a timeout | They wait behind megabytes of batches, so a busy node or a slow link would look cut, and a large message would be reset forever |
| Any received message counts as progress | If large packets are dropped in one direction, the other direction keeps talking |
| Full-size UDP heartbeats | They miss a cut of TCP, and multiply the bytes of a heartbeat by about 30 |
| A small probe on the connection every 50 ms. If it is late, both kernels' counts of received bytes are compared over UDP | Chosen |

A stream is blocked only if the peer's loop answers, and a reader that has nothing unread gets no byte
in five reports. Counting reports instead of time makes a pause of either end harmless. Data messages
cost nothing, because `TCP_INFO` is read only for a late probe. A healthy link needs no large probe: a
small one is stuck behind the lost segment. A new connection does need one, and so does a follower
that is about to lead.

The connection repeats a missed heartbeat, so a cut of UDP alone causes no failover. An instance
monitors a shard's leader only while it waits, and the reverse, so a shard with hundreds of clients
gets no heartbeats from them.

A hung process and a cut one are equally silent, but the kernel of a hung process still acknowledges
data. That now decides whether silence counts as a function's crash. Asking the followers would not
work when every store node is cut off. A firewall that rejects all traffic with resets still looks
like a crash.

## Moving the work

| Option | Why not |
| --- | --- |
| A leader that is cut off steps down | If no replica is better, elections never end |
| The controller moves leaders | It may be down or on the wrong side, and it hears of a fault 200 ms later |
| A penalty period before leadership returns | Each return costs another outage while the fault lasts |
| The leader asks its followers to verify the links, and hands over only to one that reaches more | Chosen |

The same check guards the controller's transfers, so the balancer needs no knowledge of links. The cost
is that a planned transfer starts some tens of milliseconds later, and that the controller does not
converge, or balance load, during a fault.

If no replica can help, the controller replaces one follower by a node that has verified the links.
That copies one snapshot instead of the three of a move to another set. The planned leader stays a
member, and the refused transfers keep its links monitored until they work.

A store node that cannot join now says so in its report. For all other causes of a stalled repair,
the controller watches the pieces that a learner has loaded.

## Results

Real processes, faults of 40 s, one run each at 825e27c, on a busy machine. The longest delay in
seconds; no packet was lost.

| Cut | Full | Forward | Reverse | TCP | UDP | Large |
| --- | --- | --- | --- | --- | --- | --- |
| Gateway, leader | 0.30 | 0.32 | 0.32 | 0.02 | 0.32 | 0.02 |
| Leader, one follower | 0.02 | 0.02 | 0.04 | 0.07 | 0.04 | 0.03 |
| Leader, active instance | 0.05 | 0.06 | 0.05 | 0.27 | 0.04 | 0.25 |
| Leader, both instances | 0.20 | 0.18 | 0.18 | 0.49 | 0.05 | 0.53 |
| Shard's leader, active instance | 0.27 | 0.26 | 0.26 | 0.51 | 0.03 | 0.45 |
| Shard's leader, both instances | 0.21 | 0.22 | 0.21 | 0.51 | 0.02 | 0.57 |
| All store nodes, controller | 0.08 | 0.03 | 0.02 | 0.04 | 0.04 | 0.02 |

The three rack cuts cost 0.24, 0.31 and 0.47 s. With all store nodes cut from a function, `status` said
`unavailable` and named the link, and traffic was back 0.9 to 1.7 s after the heal.

Large packets first cost 0.79 s, because the standby's link carried its first full-size segment only
after the failover. The leader now verifies all its instances once when a client starts to wait.
Verifying them for as long as it waited was too much: at 10 Mbit/s a repair then took 16 s, and failed
its test's limit of 15 s.

`operator` at 0.3 Mpps for 120 s, on a machine with a load average of 150, had backlogs of 0.79 s and
no failover, move or reset. An instance that spends over 50 ms in one batch still misses heartbeats.

## What the simulator found

Its oracle searches all placements, and shares no code with the nodes.

| Seed | Cause | Fix |
| --- | --- | --- |
| 2005847 | An instance located shards only by UDP, so a harmless cut stopped it once it needed a leader that it did not know | It asks on the connection too (75c9d56) |
| 2004138 | Each replica reached one of two edges, and the controller counted only the missing one | It counts all clients (75c9d56) |
| 3003350 and three more | A leader without followers never probed dead edges, which then counted in its favour | It probes them (825e27c) |
| 3002930 | The oracle was wrong: it took an instance that was reserved for another function for a spare | It reads the reservation (825e27c) |
| 81001981 | The oracle took a late first use of a shard for a return to the failed link | That use has the 1 s of a first failover |
| 81003128 | The network model delivered the close of a connection seconds after its cut was healed, which was a second fault | A heal discards it |
| 5001400 | An instance was cut from the leader of two shards. Only the first moved, so the partition stalled again when it returned to that instance | A failed link is reported to every shard of that leader |

Seeds 4,000,000 to 4,007,999 passed at 825e27c. The planted bugs were temporary edits of
that commit:

| Bug | Failures in seeds 1 to 300 | First seed | Failed scenarios |
| --- | --- | --- | --- |
| No stream is ever blocked, and a probe restarts its timeout | 5 | 115 | 17 |
| No leader hands over | 10 | 32 | 30 |
| The controller's transfers are not verified | 2 | 199 | 5 |
| All silence counts as a crash | 0 | | 1 |

Nothing found the last one at first. Both instances of a cut fall silent together, so the standby never
gets the batch; the scenario now cuts them in turn. At 75c9d56 the simulator also missed two other edits:
a small probe that ends a block, which a unit test covers, and a pre-vote granted over a failed link,
which no test covers.

## The rules as implemented at commit deb23283

`PeerMonitor` judges each pair of nodes by UDP heartbeats every 10 ms, which busy nodes answer too.

| Verdict | Evidence | Response |
| --- | --- | --- |
| Silent | A closed connection, or no answer for 50 ms | Failover |
| Stream blocked | For 300 ms an idle reader gets no byte | Failover, until a new connection carries 9 kB both ways |
| Datagrams blocked | Only heartbeats repeated over TCP are answered | None, except for an edge |
| Lossy | 3% of heartbeats are lost | Batches and replication take UDP, with selective resends |
| Slow | The node reports being *descheduled* (stopped, or waiting for a CPU) for 25% more of the time than an alternative. A machine with one CPU counts only its hypervisor's stolen time | Its work moves, and returns 1 to 16 s after it recovers. A node that was as slow while it had that work is no alternative for 60 s |
| Congested | A leader's bytes arrive, but its answers take 300 ms, while its followers' own links are prompt. Or its link is lossy, and theirs lose nothing | The followers elect one of themselves. The node leads again after 15 s at the earliest. For 60 s no other node gets this verdict, because the load may be the cause |

A node's own pause, or its long batch, counts for at most 500 ms in any of its timeouts. While a peer's answers wait in queues, its heartbeat
interval and timeouts grow with that delay. Two wrong suspicions within 2 s double its timeout. A node with a peer over 0.4 ms away sends heartbeats
every 30 ms, and has a timeout of 100 ms.

A client that has waited 100 ms tells the group's members. A partition's instances then all check their links to the shards. A leader that cannot reach it, or any instance of a
segment, hands over to a follower that reaches more. Any other transfer needs a target that reaches all of the
leader's peers. If no replica can help, the controller [adds an instance or a replica](../docs/deployment.md#placement).
