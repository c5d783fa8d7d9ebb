# Placement of replicas and instances

## The problem

Each peer costs a node one system call per loop, so placement decides how much batching survives.
Replicas are in memory, so it also decides how many pairs of failures end a group. And a controller
can be replaced at any moment, with an etcd that has lost its disk.

## Replicas: disjoint sets

The choice between random triples and disjoint ones was made from the research figures (60 nodes,
two killed: some group stops in 35% of trials against 3%), not from a new measurement. The cost is
that capacity comes in steps of `replicas` nodes, and that a fourth node is only a spare. Sets of
3 to 5 nodes with rotating triples would use every node; they were not built, because a cluster
without spares must then take a node from another set for each repair.

A group is placed on a *slot* (set and member index), not on a node. A replacement inherits the
slot, and the instances are placed by slot too. A store failure and its repair therefore move no
instance assignment, and the leader that returns has the same few peers as before.

## Instances: fill by leader

Partitions are sorted by leader slot and poured into instances up to an exact quota. When the
instances change, only the excess moves, taken from the leaders for which an instance does least. A
property test compares the number of moves with the minimum over 3,000 random steps.

Measured on a local cluster with 128 partitions, 24 leaders and 4 x 20 instances: 16 leaders had 8
instance peers and 8 had 12, active and standby together. The floor is 8. Dealing partitions round
robin would give up to 48 (6 partitions x 4 functions x 2, computed, not run).

Standbys have only a soft quota. With 4 instances in domains 0, 1, 2, 0 the first run gave them 2,
6, 4 and 4 standbys. A warm standby is kept even when another would balance better, because
replacing it costs a snapshot.

`move` fights a balancer: the partitions would move straight back, or others would move to make up
for them. So a move is stored with the list of instances at that time, and suspends balancing for
that function until the list changes.

## Placement is not stored

Storing it would write etcd and the store nodes' copies at every failure, and would make repair
depend on etcd. Instead a new controller infers it from the groups' reports. During a repair two
voter lists overlap; the one with more live members wins. A test replaces and then pauses the
controller of a settled cluster, and counts zero placement commands.

## What went wrong

The recovery test killed two of three store nodes silently and started three new ones. The new nodes
reported before the dead ones timed out, so they formed a second set and took part of the groups.
No spare was left for the first set, and after `recover` six groups stayed on one replica.

- First fix: dissolve a set without a majority at once, if at least half of the sets are complete.
  The second round of the same test then failed: three live nodes were split over two broken sets,
  and none was complete.
- Dissolving every set without a majority was rejected on paper. A controller that is cut off
  together with one domain sees exactly that, and would regroup the whole cluster.
- Kept: such sets dissolve while a `recover` is in progress, since the operator has then said that
  the missing nodes are gone. A new process on the address of an old one also ends the old one's
  timeout.

## Controller load

In-memory network, 1,000 nodes, 1,024 partitions, single runs on a machine with a load average
above 40 on 32 cores, so the difference between the rows is approximate.

| Interval between rounds | Idle | Repair |
| --- | --- | --- |
| 53 ms | 0.285 cores | 0.283 |
| 156 ms | 0.188 | 0.239 |

A third as many rounds saved only a third of the idle load, which suggests that decoding 5,000
reports per second is most of the rest. It was not profiled.

With reports limited to 1,000 per second, the same test gave 0.101 cores idle and 0.110 in a repair.

## Balance by measured load

Placement is inferred from reports and re-derived by count quotas, so a balancer that left the counts
uneven would be undone by the next placement, or by the next controller. Storing weights in the spec
would write etcd with the traffic. The balancer therefore only exchanges a heavy item for a light one,
or gives one to a bin with fewer. The count rules accept every result unchanged, and a test counts
zero commands from a new controller. The cost: a very heavy partition still shares its node with the
lightest others, and a slow machine cannot hold fewer partitions.

The weight is the packet rate. The busy share only gates a move, because batching makes it far from
proportional to the rate: a store node used 11% of a core at 20,000 packets/s and 12% at 300,000 (60
machines). With one leader's three partitions at three times the rate, the test's busiest leader
falls from 9 units to 5, and the busiest NAT from 12 to 8.

What the first uses found:

- The test never converged. With a 40 ms round trip a standby had two probes in flight, each answer
  was compared with the later probe's checkpoint, and no planned move finished under steady traffic.
- With an operation weighed as a packet, the balancer put two partitions on one leader to relieve a
  shard's leader, and then copied one to another set for a small gain. An operation now weighs a
  quarter, which is an estimate, and a copy needs a gain of 5%. 8% was tried first, and left two of
  the property test's 100 cases above 1.25 times the mean.
- While the benchmark opens its flows, the scan detector's shard is really the heaviest group. On 60
  machines the balancer answered with three exchanges in 25 s within one replica set, of which the
  first was soon obsolete. Two windows of 5 s are short against such a phase.

No run on machines compared throughput with and without this balancer, and the next section replaced it.

## Balance by utilization

Late packets sat on the machine with the most steal time, and equal packet rates cannot relieve it.

**The signal.** The event loop uses a quarter of a tunnelled machine, so the plan was to report the
host's idle time too. A run on 30 machines made that unnecessary: store machines were 65 to 98% busy,
and their loops 21 to 62% in nearly the same order. A loop that loses its CPU is busy for longer.

**Uneven counts.** The balancer records its counts as weights, and the quotas follow them. They are not
stored, because a new revision of the spec travels to nine store nodes with the configurations. A new
controller infers them from the counts. It cannot tell them from an interrupted repair, so an idle
cluster returns to even counts.

**The prediction.** The first model divided a node's utilization over its leader and follower work. In
the test, where following costs nothing, it underestimated a move 2.3-fold, and one partition went round
the six leaders without end. The model now charges all utilization to a node's own partitions, which
overestimates, and adds a quarter. The price is that with three partitions per node, a move needs a
difference of about 40%. For errors that remain, a node that sheds what it took backs off: where the
overload follows the partition, the test sees 5 moves in 200 s instead of one in 7 s.

**The test.** Its nodes had all been 50% busy whatever their traffic, which is this balancer's goal
state. They are now busy in proportion to their packets; the traffic and the expected peaks are as
before, except that a leader may end below 5 units. The limit is 30 s again, and that test passes. The old
balancer had 5 s windows and one exchange per step. This one measures
leaders and each function apart, and a source can shed twice in a step.

**Noise.** With a threshold of 25% busy and gains of 3 and 5%, 60 machines at a third of their capacity
made 27 exchanges in two minutes, two of them with shards. With 40%, 5% and 7% they made 12. Near
saturation there are still about 20 in a run of 100 s, so on these machines it does not come to rest:
one node's busy share varies by 10 points between trials. Opening the flows also causes moves that the
later traffic does not need. A shard was once the returned item of an exchange, which coincided with a
second of up to 392 ms. That is now forbidden.

| Machines | Off | On |
| --- | --- | --- |
| 15, with a busy loop on one store machine; four clusters | 100,000; 106,000; 76,000; 101,000 | 112,000; 125,000; 80,000; 112,000 |
| 60, none slowed; alternating | 424,000; 404,000 | 424,000; 404,000 |

## A model instead of special cases

That balancer had ten constants in its prediction and four for its backoff and reset. It charged all
utilization to the machine, so it passed a costly partition from node to node until the backoff grew.

**The model** is utilization = slowness of the node × Σ (cost per packet × packet rate), fitted by a ridge
regression on logarithms. Its data are the last three windows, and the last window of each earlier
placement within two minutes. One placement cannot separate the two factors; one move can. In the unit test a
threefold cost or slowness is recovered within 15% after one exchange. The backoff, the followers' share, the
safety factor, the limit on a node's rate and the moves of shards are gone. Nine constants remain (two prior
weights, iterations, retention, two gains, two thresholds, the size of a step), so the count fell only by a third.

Timing each partition inside a node was rejected on paper. It measures the same product of two factors, and
protocol code reads no clock.

**Comparison.** A scratch program ran both `choose_exchanges` functions, the old one with its backoff and
without followers' work, on 24 synthetic nodes at 45% for 300 s: 8% of slow drift, 5% of noise per window, 30
seeds. Each cell has the mean of the highest utilization, and the number of moves. The synthetic nodes obey the
new model's formula, which favours it.

| Case | Partitions per node | Off | Old | New |
| --- | --- | --- | --- | --- |
| Equal | 3 | 55% | 54%, 22 | 54%, 10 |
| Speeds differ by 25% | 3 | 77% | 56%, 29 | 55%, 27 |
| Two costly partitions | 3 | 78% | 63%, 55 | 60%, 30 |
| Both | 3 | 89% | 63%, 51 | 58%, 36 |
| Two other nodes are half as fast each minute | 3 | 96% | 63%, 53 | 66%, 85 |
| Equal | 1 | 57% | 55%, 47 | 57%, 18 |
| Speeds differ | 1 | 79% | 66%, 23 | 63%, 40 |
| Two costly partitions | 1 | 93% | 96%, 95 | 89%, 50 |
| Both | 1 | 109% | 96%, 100 | 72%, 68 |
| Two other nodes each minute | 1 | 97% | 82%, 57 | 91%, 138 |

The new one is worse where speeds change faster than its measurements expire. It has not been compared on
real machines.

**What failed.** With equal priors (0.1) and one gain of 10% for moves and swaps, half of all noise looked like
a partition's cost, and swaps that tested it made 36 to 192 moves. A stronger prior on costs (0.3
against 0.03) and 15% for a swap removed most. 20% for a swap gave 5 and 8 moves in the equal cases, but left the
hot-partition test at 6 units instead of 5.

**Slow nodes.** Leaders take work from a descheduled node within a second, and refuse to return it. The controller
then never converged, which stopped the balancer and made `scale` wait. It now accepts the actual leader or instance
while the planned one is descheduled for a quarter of the time, and the balancer measures the actual placement.

## The rules as implemented at commit deb23283

Store nodes form disjoint *replica sets* of `replicas` nodes; the rest are
spares. Each group lives on one set. One follower, its *successor*, gets each entry first and normally
wins the next election. A leader's groups alternate between its followers, which therefore share its
work after a failure. Shards avoid each other's hosts, those of one function each other's sets, and a shard's leader gets only the partitions
that would otherwise raise another node's count.

For each segment, a partition's active instance is on its leader's host, and
its warm standby on the successor's. A new leader switches to its local instance without the controller.
An active instance is remote after `move`, or if locality would leave some instances with less than their
share. A standby is in another failure domain, or else on another host; a segment exchanges an instance
for a spare if that makes it possible. The partitions of one instance have up to four different standbys, and those of one
host or domain as many as possible.

| Event | Response |
| --- | --- |
| A member dies or is drained | A spare takes its position, or a member of another set that a spare can replace. If neither gives the best rank, a member of another set follows as a *substitute*, a `--shards-only` node last |
| Too few domains remain | Replicas share one, and `status` warns. A set without a spare stays incomplete |
| A set stays incomplete, or keeps a minority of its members | Its groups move to other sets: at once after `drain`, otherwise after `--restart-timeout`, unless a lost domain has left most sets incomplete |
| A spare cannot join, receives no state for 3 s, or restarts three times while it does | `status` says why, and another or a substitute takes the position. It is tried again after 60 s, or once too few store nodes are left |
| No member reaches a gateway or the instances | A store node that does replaces the member that keeps the best rank, and leads, until the links work |
| A leader cannot reach an instance | It gets another |
| The nodes of one kind, ordinary or `--shards-only`, suffice for another set | They form it, and it takes an even share. Existing sets exchange as few members as that requires, and a set of both kinds gives its members up |

**Load.** The controller measures event loops' busy shares and partitions' packet rates in 2 s windows.
From the last two minutes it estimates each node's slowness and each partition's cost per packet.
A node sheds load if it was over 40% busy, and 10% above the mean of its role,
in three consecutive windows. A partition moves if both nodes would end 10% below that, 15% for an
exchange, or 20% if the node has only two, preferably to a node that has the state, and to another set only if all its members are as idle. A leader counts as busy as its local instances, which
move with it. Counts become even again once all nodes are under 10% busy. Shards,
paused clusters and segments after `move` are not balanced; `controller --no-load-balancing` exempts all.

**Repair.** A node copies at most four groups at a time, and sends only one of over 1 MiB. A snapshot
takes at most 128 MiB/s, and about a quarter of a slow link, unless packets wait for it or the changes
since its start would exceed 128 MiB (64 MiB for an instance). A node that is behind catches up at twice
the live rate, and only then leads again. At 25 Mbit/s a simulated repair delays packets by
up to 0.4 s; below 8 Mbit/s it may never end.
