# Scaling on separate machines

All figures are single runs on small virtual machines whose traffic crosses user-space tunnels.

## One verifier for many generators

A partition's re-execution needs the results of shared operations, which depend on every other
partition. Verifying at each generator would need those results recorded, and a second check of
them. Instead the generators send their small records to one process, which runs the unchanged
verifier: 45 M packets in 20 s on 8 cores. Its cost is that one machine reads every event log.

## Where the time goes

On 15 one-core machines the median latency was 34 ms at only 5,000 packets/s. A store node used 12%
of the core, and its machine 60% plus 22% steal: the cost is per tunnelled packet.

| Attempt | Result |
| --- | --- |
| Reno instead of the kernel's BBR; the guess was pacing | 34 and 61 ms at 5,000 and 30,000 packets/s, against 34 and 65. Dropped |
| Half the partitions, and a flush every 10 ms instead of 2 ms | 21 ms instead of 34 at 5,000 packets/s; 120,000 packets/s carried. Used for the rate searches |
| Standby deltas every 10 ms instead of 2 ms | No gain seen. Dropped |
| Back off leader queries while they confirm the known leader | 25 queries/s per waiting client and group instead of up to 1,000. Latency was worse in that run (42 against 30 ms at 200,000 packets/s), which also had a new transport; the changes were not separated. Kept for the load on shards |
| Raise the failure timeout to twice the longest recent heartbeat gap | False instance failovers on 60 machines at 20,000 packets/s: 4 before, 0 after. One or two per trial remain near saturation |

Sixty machines reach 81% of linear. A store node then sends about 0.7 Gbit/s, near the tunnel's
limit. The likely cause is that the busiest partition on the slowest machine sets the p99;
placement balances counts, not measured load. That was not confirmed.

The longest delays followed a node's return (up to 932 ms), not its failure (280 ms).

### Counting packets

On 60 one-core machines at 20,000 packets/s, a store node sent 1,700 datagrams/s, and still 1,100
with a quarter of the heartbeats and 40% of the batches. The back-off of leader queries in the table
above had never worked: only a leader names itself, so each follower's answer looked like an election
and reset it. Its test had let followers name the leader. Followers now say that they follow.

That fix, heartbeats that slow down with a raised timeout, and one write per instance and round trip
to a slow shard went in together, and were not measured apart. At about 200,000 packets/s a generator
then received 270 datagrams/s per partition instead of 820, with a flush every 20 instead of 25 ms.

### The slowest machine

Listing late packets by partition ended the guessing. In all four runs that were examined the worst
sat in one to three partitions. In two, the machine with the most steal time led or generated them;
the others were not traced.

| Run | 15 machines | 30 | 60 |
| --- | --- | --- | --- |
| First build, p99 ≤ 250 ms | 205,000 | 375,000 | 659,000 (81%) |
| After the changes above, same limit | 100,000 | 240,000 | 647,000 (162%) |
| Final build, p99 ≤ 1 s | 293,000 | 526,000 | 629,000 missed the limit by 7 ms (54%) |

The target of 85% is therefore not shown, and the spread exceeds any effect of the changes. Balancing
by packet rate cannot help: the partitions differ by a few percent, and the machines by tens. What
would is a leader that sheds partitions when its backlog stays above that of its set, with several
partitions per node and uneven counts. It was not built. The pool matters too: 60 one-core machines
carried 497,000 packets/s as part of a pool of 204 busy ones, and with a slightly later build
938,000 in an idle pool of 992.

### The delay after a return

The guess was unpaced snapshots and catch-up, and leadership for nodes that were still behind. All
three were fixed, and the next run had 939 ms at the same point. The logs showed that the delay began
4 s after the heal, when the returned nodes reached the controller and got their leaderships back:
about 13 s after the cut, where TCP's doubling retransmission timer next fires. The leader had
abandoned its connections during the cut and opened new ones, but each instance kept answering on the
old one until its own retransmission met a reset. A new connection now replaces a peer's older one.

| Run | After a domain's return | After a paused store's return | In a repair |
| --- | --- | --- | --- |
| First build | 932 ms | 567 ms | 388 ms |
| Pacing, and leadership only when caught up | 939 ms | 139 ms | 177 and 185 ms |
| Also the new connection | 188 ms | Under 100 ms | 347 and 140 ms |

The 347 ms is one partition, 5 s after its leader's power loss. It is unexplained. Both later runs
also stalled every partition for 0.6 s at second 59, with no fault; the first time this was blamed on
a move by the balancer. It is 60 s after 4 M flows opened in one second of packet time, and the scan
detector's shard loses its leader then, so expiry in the shard is the suspect. It was not profiled.

## A thousand machines

### First attempt

960 one-core nodes (384 store nodes and partitions, 568 instances in use) were ready 5.1 s after the
last had reported. Under load the cluster degraded: opening 4 M flows took 100 s, and 500,000
packets/s gave a median latency of 5 s. The run was abandoned before verification.

The controller, etcd and the coordinator shared a machine, whose tunnel used a whole core. The
controller declared live nodes dead about 20 times a second, and kept changing the placement. It
used 17% of a core, and etcd 39%. Scan detector instances also stalled, probably on their shards.
Reading the code showed two sources of traffic that grow with the cluster:

- An event reader asked every partition every 25 ms: up to 15,000 requests/s. The interval now grows
  with the number of partitions, for at most 1,250 requests/s.
- Each leader query also went to the next store node in turn, so every client soon talked to every
  store node. Other nodes are now asked only after the members have named no leader for 500 ms.

Neither change has been measured at this size. The second run never started: the new binary did not
reach most machines, and the full set of nodes did not report in the time left.

### Steps before the second

The controller now limits reports to 1,000 per second and sends only changed routes. A reader fetches
16 snapshots at a time, and the closed loop that opens the flows has a bound for the whole cluster.
250 processes on 16 overloaded CPUs verified, with timeouts raised to 1 s. 288 machines survived seven
destroyed ones with at most 353 ms, and carried 2.57 M packets/s. That run's verification was cut off
at 70% by a wait that was too short, which also lost its summary. The lesson was not drawn.

### Second attempt

All 953 nodes started at once, with etcd on one core, and the cluster was not ready four minutes
later. etcd's machine was saturated, and the controller was elected at least six times. Each election ends
every node's watch, and 953 reconnections delay the next renewal of the 2 s lease. At 288 nodes etcd
had used 6% of a core, which hid this. It is not fixed in the product: nodes should learn of a new
controller from their peers, or at least back off with jitter. The kills had been scheduled already,
and destroyed eight machines of a cluster that did not exist.

With etcd on 4 cores and the starts spread over 16 s, 943 nodes were ready 2.9 s after the last start,
and opened 4 M flows in 4 s. scaling-before-locality.md has the figures. The search climbed further than planned,
to 1,133 M packets, and one machine verified them at 2 M/s while all the others were paid for. At 85%
the budget ended. The summary is printed only after verification, so the late packets per failure and
the shard's operation rate were lost with it; the figures come from logs. `bench-cluster` should write
its trials and records to disk first, so that another machine can verify them later.

## Verification on the generators

The first section's choice cost the run above, so it was reversed. Saving the records for a larger
machine would only have moved the limit, and logging the shards' results would have changed the packet
path. Instead each generator re-executes its own partitions, and sends their shared operations to the
coordinator, which re-executes the shards. They work in rounds: a generator runs until all its
partitions wait. So no distributed stall detection is needed, and the local verifier's rule for growing
a pipeline applies unchanged. Every altered history of the verifier's tests is also rejected this way.

| Verifier | Packets | Rate |
| --- | --- | --- |
| One 4-core machine (before the stages ran in parallel) | 13 M | 1.1 to 2.0 M/s |
| 12 generators, one thread each | 44 to 50 M | 5 to 6 M/s, after 10 s for the opening of the flows |

The opening is slow; the likely cause is its shared operation per new flow, which one thread executes.
A billion packets would take three minutes on 12 generators. That is arithmetic: no such run was made.

## The start of 950 nodes

Reproduced on one host: 950 instances, and an etcd that a busy loop left 5 to 10% of a core. There were
three causes. A failed request was repeated within 400 ms. A request was abandoned after 2 s, though
etcd still did its work. And each expiry of the controller's lease, and each election, ended every watch.

| Watcher | Nodes that reached the controller |
| --- | --- |
| Before | 1 after 60 s |
| One lasting watch without deletions, and a backoff with jitter | 310 after 60 s |
| Also a timeout that grows with the backoff | All, after 37 s and 51 s |

With a whole core, the start took 6 s before and 3 s after. The steady load fell only from 14% to 12% of
that core over 40 s, although a watch now lasts 30 s instead of 10; why is not known. Learning the
controller from peers was not built. The change has not run on 1,000 machines.

## Scaling, measured on the same machines

Earlier series compared 60 machines with one cluster of 15, whose luck then set the percentage. Now the
60 also ran as four clusters of 15, which carried 95,000 to 125,000 packets/s. Against their sum, 60
machines reached 87 to 91% in five runs. scaling-before-locality.md has the table.

The guess was that balancing by utilization would close the gap. It did not show: with and without it
the runs gave 424,000 and 404,000 packets/s. Store machines are 80 to 98% busy well before saturation,
with up to 33% steal time that rises with their own load, so little capacity is left to move to. The
better baseline, and not the balancer, is what shows 85%. With first thresholds, one run each on 60
machines gave:

| Partitions per store node | Balancing | Packets/s | p99 at 400,000 |
| --- | --- | --- | --- |
| 1 | Off | 449,000 | 327 ms |
| 3 | Off | 400,000 | 952 ms |
| 3 | On | 449,000 | 415 ms |

So three partitions per node cost about what balancing them gains here. These rates are half the
938,000 of the earlier run, which had 30 leaders instead of 24 and other machines; the rest of the
difference was not traced. One run of 30 lost a store machine that the pool took back. It verified, but
held no rate, and is not in the table.

The stall at 60 s is gone: in the 110 s run with spares, seconds 55 to 67 had at most 217 ms. In the
65 s run, second 60 had 388 ms, but in three partitions only.

The 300 ms after a death is not established on these machines. Deaths gave 180 to 392 ms and repairs 200
to 327 ms, while seconds with no fault reached 314 and 388 ms. The first fault run had no spare by
mistake, because three spares in three domains formed a ninth set. Its two survivors of a death carried
11 partitions, and reached 547 ms. Fewer than 4 copies at a time in a repair was not tried.

## Faults again, after the pacing of snapshots

The guess was that pacing snapshots, copy-on-write and catch-up (edd237f), and heartbeats during long
iterations (1849ecc), would bring deaths and repairs under 300 ms. Build abb017c does not show that.
scaling-before-locality.md has the table. These were all the runs; the last two cost 18.4 core-hours.

| Run | Result |
| --- | --- |
| The scripts on loopback: 100,000 flows, 20,000 packets/s for 6 s, raised timeouts, no fault | Verified |
| 140,000 packets/s for 300 s, 11 faults | Verified, 52.9 M packets. Store deaths 321 to 482 ms, instance deaths 235 to 307, their repairs 222 to 427 |
| 70,000 packets/s for 110 s, 6 deaths, then a search | Verified, 39.3 M packets. Store deaths 262 to 354 ms, instance deaths 176 to 323, their repairs 176 to 286 |

The search held at 256,000, 320,000 and 339,200 packets/s, and failed at 359,552, 381,126 and 400,000
with a p99 of 1.2 to 1.8 s and no loss.

The figures that these replace:

| Earlier run | Store deaths | Instance deaths | Repairs | Others |
| --- | --- | --- | --- | --- |
| One core, 140,000 packets/s | 248 to 392 ms | 180 to 296 ms | 200 to 327 ms; 408 and 547 with no spare | |
| Two cores, one partition per store node, 200,000 packets/s, median 31 ms | 122 to 172 ms | 107 and 167 ms | Up to 347 ms | Pauses 157 and 160 ms, one-way cut 202, domain 275, loss 465 |

So store deaths are longer than before, and the highest rate is 16 to 20% lower. The machines were
different and the old build did not run on them, so a regression is neither shown nor excluded. The
547 ms had no spare, and that case was not repeated. Each machine now also ran a probe that woke every
25 ms to record stalls, and `status` ran once a second; their cost was not measured.

Halving the rate did little: the median store machine went from 78% to 74% busy, and the median
fault-free second's longest latency from 194 to 179 ms. That agrees with a cost per tunnelled message.
The median store machine also retransmitted 8 to 16 TCP segments a second with no injected loss.

What the logs show for the delays over 300 ms; no remedy was tried:

- **One follower wins everything.** In 7 of 8 faults of a single store node, one follower won all 3 to
  6 groups, and so led about twice its share on a machine with little idle CPU. The 482 ms was one of
  these. The likely cause is that `decide_pre_vote` favours the same member in every group of a set,
  by its log or its rank. New leaders were logged 130 to 280 ms after a death was requested, which
  includes the request's delivery and clock offsets. The rest of the delay is not divided between
  discovery, resending and backlog, because no log line marks them.
- **The shards share a set.** The NAT's, the scan detector's and the rate limiter's were all on the
  first set, in both runs. During its repair the machine that led the rate limiter's shard was 94%
  busy at 140,000 packets/s, with 28% steal time, and up to 30 partitions exceeded 250 ms in one
  second, though the set holds 9. The spare's machine was 42% busy.
- **Leadership returns at once after a stall.** Stalls of 107, 84 and 92 ms each moved a machine's
  leaderships, which came back 30 to 290 ms later. Those seconds had 332, 265 and 435 ms.
- **A domain's return** gave 449 ms, with 64 partitions over 250 ms, in the second of the heal. That
  is 2 to 3 s before leaderships moved, so catch-up is the suspect. The cut itself caused 24
  elections and 136 instance switches, counting both sides, within 0.22 s.

The schedule had a mistake: the first store repair took 17 and 19 s, so the first instance's power loss
fell inside it in both runs. Those are the only instance deaths over 300 ms.
