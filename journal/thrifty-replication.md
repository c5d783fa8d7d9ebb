# Thrifty replication, and log entries that lose their packets

## Problem

Store nodes were the busiest role: 78 to 85% at 4 Mpps on Zen 3. Timing each system call of one (Zen 5,
300,000 packets/s per partition, about 1,000 batches/s) gave, per batch:

| Call | Count | Each |
| --- | --- | --- |
| `splice` of 250 kB | 3 | 50 µs |
| Receive of 250 kB | 2 | 45 µs |
| Small send | 10 | 10 to 14 µs |
| Small receive | 11 | 5 to 6 µs |

Lending pages had removed the sender's copy, but not TCP's work for each 64 kB segment. The profile was
flat, so no single kernel function could be avoided. Only fewer transfers could help.

## The observation

A replica needs a batch's packets only between its stamp and its commit, about 2 ms. A quorum needs one
follower. If the other one is told 4 ms later, the packets are no longer needed by anyone.

So the host may replace an applied entry with a shorter one, and a partition does that to a stamp entry
when it applies the batch's commit entry. The follower that the quorum does not need gets only entries
that have been replaced. It is safe by leader completeness alone: the commit entry is committed, so no
replica without it can become leader.

## What I got wrong first

I wanted each message to hold a shortened stamp together with its commit, so that no replica could ever
have one without the other. Stamps and commits interleave, with three batches in flight, so every prefix
of the log ends in such stamps. The deferred follower is therefore *always* in that state. It matters only
for `recover`, which promotes a replica without a vote. The recovery entry now discards those batches,
and the leader's role starts after it. Without that, the new scenario aborts at the first dispatch.

## The cost: no race between two followers

The faster of two followers used to hide a pause of the other. A late answer (0.6 ms and three round
trips) now ends the deferral until that follower has caught up. The delay follows the *shorter* of the two
round trips, so a permanently slow machine is bypassed, and an overloaded cluster does not add load to
itself. After `recover` from the deferred follower alone, some milliseconds more are lost.

## Gain

One binary with switches, Zen 3, 3 s trials at 4 Mpps, one run each. Each row includes those above.

| | Busy share of the 12 partition nodes | p50, p99 |
| --- | --- | --- |
| Before | 78 to 85% | 2.36, 4.26 ms |
| Deferral | 62 to 76% | 2.11, 3.74 ms |
| Stamps sent with commits, early parsing, standby deltas every 5 ms | 55 to 61% | 2.44, 4.49 ms |

On 16 noisy Zen 5 vCPUs at 1.8 Mpps, two alternating runs of the first and last rows gave 2,561 and 2,256
against 1,978 and 1,431 ns per packet. The store network of a real cluster carries each packet twice
instead of three times. A follower that returns also catches up on a log without packets.

## On separate machines it gained nothing

Three clusters of 15 one-core machines, each with 18 partitions, ran three builds in rotating order. The
figure is the highest rate with p99 ≤ 1 s in 6 s trials, in steps of 6%; every run was verified.

| Cluster | a579574 | f7dcac6 | f7dcac6 without deferral |
| --- | --- | --- | --- |
| A | 156,000 | 149,000 | 177,000 |
| B | 149,000 | 133,000 | 167,000 |
| C | 156,000 | 142,000 | 119,000 |

The new build is 5 to 11% below the old one on all three. Deferral lost twice and won once, and an earlier pair
tied at 149,000, so these runs do not separate it from the new balancer or from noise. They do show that the fall
from 938,000 to 424,000 packets/s on 60 machines is mostly not the code. My untested guess: at latencies of
hundreds of milliseconds, a batch outlives the deferral's 200 ms bound, so the packets are sent anyway, and the
lost race between followers is all that remains.

## Tried with it

| Change | Result |
| --- | --- |
| Close a batch when a commit entry is proposed, so that both share a message (b81361d) | Less CPU, more latency. With shorter waits, p99 at 5.2 Mpps was 15.6 and 10.2 ms against 6.8 without. Removed |
| Parse a batch before it is sent. A follower's read had moved its lines out of the leader's cache (2% of the profile) | Kept; not measured by itself |
| A follower applies an eighth of its backlog per poll, after its acknowledgement has left | Kept. One pair of runs on a busy host showed no difference |
| Deferral and standby intervals of 2 ms | Within the noise of 4 ms |
| Link-time optimization | 5 to 14% slower in two noisy in-process pairs. Not kept |
| Unix domain sockets between nodes | Not built. Like shared memory, they would speed up only a single machine |

A profile taken for this work also showed a leader reconnecting to a dead follower in a tight loop: each
refused connection caused a probe. Only a live follower is now probed after a disconnect.

## The rules as implemented at commit deb23283

Groups run an in-memory Raft with pre-vote, check-quorum, learners, joint consensus and leadership
transfer. A store node polls a replica only after its input and at its deadlines, so an idle one costs
little. A follower campaigns as soon as the [link](../docs/architecture.md#link-health) to its leader fails.

Replication is *thrifty*. A leader sends new entries at once only to as many followers as a quorum
needs. The other follower is *deferred*: it gets committed entries every 8 ms, or less often on a slow
network. By then their batches are usually committed, and the leader has removed the packets from their
stamp entries, so a packet reaches only two of the three replicas. That is safe because every later
leader has the commit entry. A deferred follower lags by at most about 200 ms or 4 MiB. While the
first follower takes longer than 1.5 ms and three round trips to answer, both get every entry at once.
The first follower normally wins the next election, so the standbys are on its host.

Time that a message waits behind others on a working connection is no silence, so a large entry deposes no leader.

Replicas keep applied entries for a follower that lags: up to 128 MiB per group and 256 MiB per store node, but at least
8 MiB per group. They keep none for a follower that has been silent for 10 s. It then needs a snapshot.
