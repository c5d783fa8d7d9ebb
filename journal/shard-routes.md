# An instance's route to a shard

## Problem

On 500 machines a domain's cut took 10 s to reach all of them, and [delayed packets by 2 to 9 s](time-breakdown-many-machines.md#what-the-runs-found). The clients of a shard share
a budget, so with over 200 of them each sends one heartbeat per second, and a verdict takes several. A former leader also answers heartbeats. Only the stall timeout of 2 s was left.

The simulator reproduced it with 210 instances, 30 hosts, two shards and links of 5,000 packets/s. Each host installed the filter at a random time. The table has the longest wait of 60 seeds.

| The cut spreads over | Before: median; longest; seeds over 1 s | Now |
| --- | --- | --- |
| 10 s | 1,950 ms; 5,165; 49 | 480 ms; 1,065; 1 |
| 3 s | 1,145 ms; 2,860; 36 | 515 ms; 1,040; 2, before the changes for an [overload](#overload) |

In the three slow seeds that I traced, one packet met the failures of two or three links in turn.

## Three causes

Each row includes the ones above, with a cut over 3 s.

| Cause | Rule | Seeds over 1 s; longest |
| --- | --- | --- |
| Detection grew with the number of clients | `ShardProber`: one query on the connection after 100 ms of silence. Its budget is a token bucket, with the old mean rate and a burst of eight. Unconfirmed for the stall and failure timeouts, the instance is cut off | 10 of 40; 2,475 ms |
| Both instances of a partition could not reach the shard's leader, and no follower reached more clients than it did | A follower relays requests and replies. Any majority has a follower of the leader, so an instance that reaches a majority can use the shard | 3 of 60; 1,095 ms |
| A partition's leader reached only the instance that was cut off from a shard, and saw no reason to hand over | That instance no longer counts as one that it reaches | 2 of 60; 1,040 ms |

The relay also covers a lost announcement of a new leader. It needs no rule for order or repeats, since the shard refuses a gap and answers a repeat from its log on any route.
`ManyClientsTest` has one case for each rule, which fails without it.

## Overload

A leader with a long queue is as silent as one that is cut off. The first version ignored that, and a rehearsal on a starved machine collapsed. So the simulator got 120 active clients of three shards, whose nodes
needed 3 ms for each input during 5 s. The table has the time from the end of that until no record waited 200 ms. The traffic began 2 s before the overload. From the second row on, each includes the changes above it.

| Version | Seconds, by seed | Relayed requests |
| --- | --- | --- |
| No probes | 3.4, 3.6, 4.8, 3.6, 3.8, 3.8 | |
| Intervals that double, and grow after a late answer | 7.0, 3.6, 7.2, 4.4 | Up to 9,900 |
| No relay or verdict if the follower's own messages to the leader are late | 4.6, 3.6, 14.6, 3.6, 5.6, 6.0 | Up to 450 |
| An edge's wait causes no probe; only a waiting request or another shard's silence does | 3.8, 4.2, 5.6, 4.2, 4.2, 4.0 | Up to 120, and once 2,800 |

So the probes still cost an overload about 13% more time, and 20% more failovers of instances. With all CPUs overloaded threefold, the third version took 3.6 to 8.8 s against 5.2 to 8.4, and over 20 s in the seed that was
behind from its start. That case was not repeated with the last version.

## Rehearsals

These are all runs of `scripts/scale-rehearsal` with 303 nodes, 150 partitions, 5,000 packets/s of `mobile`, the generated rules and a cut that spreads over 10 s. They had 16 CPUs of a machine with a load of 50 to 400.

| Build | Failure timeout | Result |
| --- | --- | --- |
| The first version | 400 ms | Verified, but the trial without faults stalled for 4.6 s and **lost 387 packets** |
| 1b31b94c | 400 ms | Verified, no loss. p99 25 ms without faults. A power loss took 0.8 s, and the cut up to 1.9 s |
| 1b31b94c | Default | Verified, no loss. Longest 2.6 s; before the cut, all partitions stalled for up to 1.4 s |
| d4e28408, without probes | Default | Verified, no loss. **Longest 0.5 s** |
| 1b31b94c | Default | **Collapsed** after the first power losses, with lossy links everywhere, as [earlier builds](largest-cluster.md#rehearsals-of-the-fault-schedule) did |

They show neither the fault nor a gain.

## Options not taken

- **A shorter stall timeout for shard waits.** It cannot tell a cut from an election or an overload, in which a switch only repeats the backlog.
- **Heartbeats at the full rate during a check.** That is 7,000 in half a second for each leader, from 414 clients.
- **A larger sample of clients for the handover.** While a cut spreads, each member lacks some clients, so no choice of a leader serves all.

## What remains

With the first version, 414 hosts, 405 partitions, four shards and **one** gateway, six seeds gave 470, 565, 805, 895, 1,280 and 1,980 ms. In the last two, the gateway lost its links to over a hundred
leaders whose followers still reached them. Those leaders share the gateway's [budget of heartbeats](control-traffic-budget.md), and one that has learnt a long interval needs seconds
for its verdict. Repeating an unanswered heartbeat at once would, on paper, still take 1.3 s, and could quadruple the load of a gateway that is only
overloaded. [Checks that follow the gateway's notices](bugs/gateway-cut-of-many-leaders.md) have since fixed it. The benchmark's generators have five leaders each, and are not affected.

A wrong guess: three earlier runs of that size took 2 to 3.8 s. Their cut began while the new gateway was still locating its 405 leaders.

A backlog still drains no faster than its host's spare capacity allows. It is now a quarter as long.

# Shards on the path of batches

## Which operations make a batch wait

These are the operations of `mobile` in 25 s, on three partitions with 15,000 packets/s each, which is a partition's load on the 500 machines. There the total was 8.9 per second and partition.

| Operation | Per second and partition | Could its result come later? |
| --- | --- | --- |
| The scan detector's `ReportOutcomes` | 4.0 | By less than 250 ms. An outage must be known within the grace period of 750 ms, or innocent subscribers are reported |
| The limiter's `RequestGrant` | 2.0 | With two windows in one reserve, and a new proof of the aggregate's bound |
| The scan detector's `RecordFailure`, for an inbound packet that the NAT has dropped | 1.3 | Only if it keeps its order with the source's other operations |
| The IDS's `CountMatches` | 0.03 | Not if it decides a verdict |

## `call_ahead` was not built

That call would store an operation in a table, and pass its result to a later batch. With r waits per second of W each, the p99 of the wait is W − 0.01 s / r. Moving the first two operations lowers r
from 7.3 to 1.3, and so **the p99 by only 6 ms.** Among 405 partitions some would still wait through every failover, so the longest delay would not change. Both figures need the third operation too, and
real traffic has inbound attempts whose verdict is the shard's answer.

The design also lacks a step. A shard would hold operations that no partition has logged yet. `save` would execute those twice, and the verifier would find a gap in the shard's order, unless a new kind of record
collected them before each pause and reload. The next attempt should keep one stream per phase, so that order holds, and add that record first.

## What lowers W instead

- **A shard's failover** delayed packets by 250 ms in the simulator with 210 clients, in one run of the first version, even though the announcement was lost.
- **A slow shard host kept its leaders.** In the trial with a p99 of 180 ms, one lost 30 to 50% of its time for 30 s while another lost 1%, and no shard moved. Those hosts had eight CPUs, so their nodes measured
  only their own thread. It mostly sleeps, and a late wake-up before its deadline looks like sleep. A node now also counts the machine's stolen share of that time, so the existing rule moves the leader.
  That cause is from the logs and the code; the change has not run on such machines.
