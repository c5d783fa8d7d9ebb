# Finding a replica that has diverged

## Problem

`ShardExecutor` caught `std::exception`, on the argument that every replica throws alike. That is false
for `std::bad_alloc`: one injected failure left a counter at 2 on one replica and 1 on another, and nothing
reported it. The function executor already had the exception for that case, so the rule existed twice, once
wrongly. Both now call `call_guarded`.

That fixes one cause. Bad memory, a shared operation that reads a clock, and a defect in a snapshot have
the same effect, and a later failover would turn it into a wrong count.

## Detection

These costs are estimates; only the chosen option was built.

| Option | Why not |
| --- | --- |
| A running hash of each written word | It costs every packet, on three replicas. It also hashes what was written, not what the memory holds |
| Hash a snapshot | While a snapshot is open nearly every changed row copies a page |
| Hash the whole state at one index | 100 MB stop the event loop for about 10 ms |
| **Hash 512 KiB at a logged index, every 50 ms** | Chosen: about 50 µs per step, and nothing per packet |

Pages are comparable as bytes, because a new row takes the lowest free slot and a free row is zero. After a
pass the leader waits 5 s, so an idle group adds one entry per 5 s. A partition replica with deferred deltas
abstains. A difference in a row that expires before the pass reaches it is not seen.

## Repair

Exiting the process would be simplest, but it fails over every other group on that node, and a local cluster
restarts nothing. So the replica empties itself and stays a member.

That needs care. The replica has acknowledged entries that the leader may have counted as committed.
`Raft::clear` refuses only snapshots below the replica's *commit* index, which is right for a removed member
and wrong here: with an older snapshot this voter could help elect a leader that lacks a committed entry.
`discard_state` therefore refuses snapshots below its *last* index.

The leader orders a repair only when all of at least three voters have answered. With two answers it cannot
tell which is right, and emptying one would stop the group. Three different hashes mean a function that is not
deterministic; the leader's state then wins, one follower at a time.

The simulator now fails any run in which a comparison fails, so every seed also tests for false reports.
