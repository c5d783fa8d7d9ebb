# Raft

## Problem

A store node hosts hundreds of groups, each with up to 300 MB/s of packets. A leader's death must
cost milliseconds, an idle group almost nothing, and nothing is on disk.

## Elections: a tie-break instead of random timeouts

The node-pair failure detector tells both followers of a death at the same moment, which is the
worst case for Raft: both campaign, and the vote splits. The first plan was to stagger campaigns by
rank. A stagger works only if it exceeds the one-way delay, which is 0.05 ms on loopback and up to
7 ms between small VMs, so any constant is wrong somewhere. I did not build it.

Instead both campaign at once and the pre-vote decides. A replica with an open pre-vote refuses a
peer with an equal log and a later rank; a replica that grants a pre-vote abandons its own.

Time from the leader's death to a ready leader, in simulated time: three voters, 500 seeds, one-way
delay uniform between 1 and 1.5 times the figure.

| One-way delay | Plain pre-vote: median, max | Abandon only | Abandon and tie-break |
| --- | --- | --- | --- |
| 0.1 ms | 53.7, 130 ms | 53.6, 130 ms | 0.84, 0.94 ms |
| 1 ms | 62.9, 155 ms | 61.8, 147 ms | 7.6, 8.6 ms |
| 7.5 ms | 132.5, 546 ms | 122.5, 600 ms | 56.2, 64.3 ms |

Plain pre-vote split the first vote in every seed; with the tie-break none did. Abandoning without
the tie-break gains nothing, because both abandon. The remaining cost is three round trips: pre-vote,
vote and no-op.

Both rules can block a campaign for ever if connectivity is asymmetric, so both are bounded: a
replica breaks ties only in its first six attempts, and abandons only once per loss of a leader.

## Replication: epochs instead of a probe state

The leader always streams. Each request carries an epoch that changes when the leader rewinds that
follower, and responses of other epochs are ignored, so a gap causes one retransmission however many
requests were in the pipeline. A timeout never resends entries: under overload that would add 4 MB
to a queue that is merely slow. It sends an empty request at the tail, which is rejected only if
something was lost.

Check-quorum counts heartbeat intervals that the leader itself observed, not elapsed time, so a
stall of the leader's process counts as one interval.

An idle `poll` took 52 ns in a leader and 15 ns in a follower (one run on a busy machine).

## Forced membership

After `force_membership`, another survivor may hold committed entries that the new leader lacks.
The upper 32 bits of a term therefore count forced recoveries, and a replica that sees a higher
count empties itself and fetches a snapshot.

## What the randomized test found

Seed 424: the first version offered snapshots only from a ready leader. A new leader whose only
other voter needed a snapshot could not commit its no-op, so it never became ready and never
offered. Any leader now offers. After that fix, seeds 1 to 10,000 passed; the suite runs 500.

The cluster simulator found a second one: `clear` refused whenever the replica's own membership had a
higher index, also if that entry came from a deposed leader and could never commit. It now takes the
term of the leader that reported the removal. See [simulator.md](simulator.md).

## The rules as implemented at commit deb23283

A group is created only by `init`, for named incarnations. An empty replica never votes. A group
that has lost a majority stops, until a restart from its disks or `recover` starts a new *generation*.

Each replica also writes the durable part of its applied state to [disk](../docs/durability.md). After an entry that changes that part, the leader releases
nothing until the disks of a quorum have it, and only then takes the next step of a membership change.
