# Instances on their leader's host

## The problem

On separate machines the cost is per byte and per message between them ([scaling](scaling-on-machines.md)).
Placement ignored hosts, so the payload crossed the network once more to reach an instance. One follower also
won all groups of a dead leader, the shards shared a replica set, and a set without a spare ran short for 30 s.

## Decisions

**A host is an IP address.** A flag would be one more thing to get wrong, and the failure domain is often a rack.
A leader can then tell a local instance from its ID, so a new leader only reorders the assignment, and no
message changed. A local cluster is one host, and keeps its earlier placement of instances.

**One standby, on the successor's host.** A standby on each follower's host would cost a third cache and a second
stream of deltas; it was not built. It is unnecessary, because thrifty replication decides the next election:
the follower that is not deferred has the longest log. That was also why one follower won everything, since it
was chosen by node ID. It is now the first other voter, and the controller orders the voters. A hash of the group
would have needed no controller, but with one partition per node it makes some nodes the eager follower of two
leaders and others of none. If the other follower wins, it uses the standby remotely until the controller moves
the leadership.

**Even load precedes locality,** or `scale` would do nothing on a host without store nodes. A host's quota is
proportional to its instances, plus the partitions that it leads beyond the mean. On equal hosts that is exactly
what it leads, also after balancing or a death. Weighting instances by their host's leaders fails if few hosts
have instances: rounding alone gives one twice the work of another.

**Shards** avoid each other's hosts, not sets. On one machine they still fill the last set, which was
[the largest gain](benchmark-topology.md) there.

**Substitutes.** Dissolving an incomplete set at once would copy three times the lost state, and idle two good
nodes. A member of another set now takes the lost replicas. The first version still dissolved the set after 30 s
and preferred any spare. With several store nodes per host that is unsafe: the freed nodes are on the two hosts
of all the other incomplete sets, which then get two replicas on one host. The cost of a substitute is that the
two survivors lead 1.5 times their share until the balancer or a new node relieves them.

## Measurements

Commits 851152f and feffb0a, alternating, three seeds each, all verified. Twelve network namespaces had one store
node and one instance each, with 18 partitions, a 60,000 B MTU, 100,000 flows, 40,000 packets/s and a flush
every 10 ms. nftables counted between the hosts for 6 s; the edge's traffic (857 B per packet, 331 for `mobile`)
is excluded. Before, some instances were local by accident, because both roles were dealt in the order of names.

| Per packet | `operator` before | After | `mobile` before | After |
| --- | --- | --- | --- | --- |
| Hops to and from instances, between hosts | 1.3, 1.9, 1.7 | 0 | 1.8, 1.1, 2.0 | 0 |
| Bytes | 1,645, 1,889, 1,797 | 1,085, 1,075, 1,099 | 943, 787, 999 | 644, 635, 635 |
| TCP segments with data | 0.55, 0.66, 0.63 | 0.65, 0.49, 0.60 | 0.53, 0.41, 0.63 | 0.66, 0.55, 0.56 |

With one function per instance, in one run at 20,000 packets/s, hops fell from 7.6 to 0, bytes from 2,341 to
1,327, and segments from 2.2 to 1.9.

So bytes fell by 39% and 30%. A gain in segments was expected and does not show: the machine was busy, and
its load decided how many messages shared a write. CPU time followed the segments (38 to 65 µs per packet in both
versions). The simulator counts 13.4 messages on connections per batch in a similar layout, of which 2.5 are now
local. Of the other 10.9, Raft has 6.5, shards 1.8, and the standby 1.3.

**A host's death.** Six hosts, 12 partitions, no spare; both processes of a host were stopped. Three runs each:

| | Before | After |
| --- | --- | --- |
| New leaders of its two partitions | One follower | Both followers |
| Longest delay, ms | 147, 121, 85 | 115, 86, 128 |
| Time to three replicas | Not within the 6 s observed | 2.4, 2.5, 2.4 s; 0.7 s in one run with SIGKILL |

The delays are noise around the failure timeout, so locality neither costs nor gains there. Memory is unchanged by
design: two caches per partition. The cost in isolation is that a function that exhausts a host's memory now shares
that host with its partition's leader.

**962 hosts in memory.** All active instances were local, also after ten hosts died. The controller used 0.07 to
0.19 cores, and its longest step, 127 ms, followed the return of a domain. Repair started only after 3.8 s, because
a node that reports once a second may miss two more reports. That allowance now ends when a peer reports the node
silent.

## A repair that got slower

`RepairEndsDespiteALongQueue` failed, at 15.8 s against 15. The shard's leader had moved to the node whose groups
are repaired last. Two of 13 seeds had taken 14.5 and 15.8 s before, too. Each snapshot is paced to a quarter of the
link by itself, so two or three from one node left the traffic too little, and the last snapshot crawled through
that backlog. A node now sends one large snapshot at a time. Ranges over 13 seeds:

| Link | Version | Repair, s | Median delay, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| 10 Mbit/s | Before | 8.4 to 15.8 | 2,800 to 4,200 | 3,900 to 5,700 |
| | Locality | 13.5 to 19.1 | 2,400 to 3,800 | 5,200 to 9,500 |
| | And one snapshot | 11.9 to 13.5 | 350 to 540 | 1,100 to 1,500 |
| 25 Mbit/s | Before | 3.8 to 4.4 | 4 to 60 | 230 to 620 |
| | Locality and one snapshot | 5.4 to 6.1 | 2 to 18 | 220 to 380 |
