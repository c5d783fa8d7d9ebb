# Prepare, then activate

## The problem

Single power cuts lost nothing. Data was lost where one generation or cluster replaced another, because the source was given up before its successor was on disk.

## A restore

A restored cluster starts *prepared*: paused, with a reserved entry among the pause's directories. `advance_restore` waits until every group and the description are on a quorum of disks, marks the set, and ends the pause.
A prepared cluster has emitted nothing, so a repeated `init` loads its lost groups again without any proof of death, and an empty etcd adopts it from the disks. The snapshots name the durable tables, so the first image is complete.

| Option | Verdict |
| --- | --- |
| Mark later, without a pause | The cluster then runs past an unmarked set |
| A new field in the description | A change of the stored format. The pause already stops all output, and every controller keeps it |
| Load a lost group again in generation 0 | A silent first voter would have another log with the same terms |
| **The pause, and a new generation** | Chosen |

## A restart

A restarted group has one voter, and confirms nothing until it has a majority of its replicas. While its origin is stored it gets no second voter, so the controller abandons it if that node is silent or its disk fails.
A failed disk can have the most advanced image. If the working disks of ended voters meet every majority, its further changes are unconfirmed, and the group restarts without them.

Numbers come from the controller's clock, so a later history has the higher one even if nothing remembers the earlier. That is not enough: the abandoned image of a lone node is its own majority, and would restart with a still higher number.
So a restart also needs as many running store nodes as a confirmation does. With three nodes, one of them then shows the last history that confirmed anything.

## What was not built

The full rule keeps the source's image beside the prepared one, until a quorum of the whole membership has flushed. The stored origin would have to name that membership, and a controller of protocol 7 would restart the group on each of its nodes.
Two gaps remained without it, both found by reading. A [later fix](bugs/old-nodes-restart-earlier-history.md) closed the second:

- From the first flush of the one voter until the others vote, its disk is indispensable. If it then fails, the group waits, and loses nothing.
- With more store nodes than replicas, a restarted group can move to other nodes. If etcd is lost before their old images are removed, and only the old nodes return, they restart the earlier history unless a collector has seen the later one.

## The oracle

`CrashPointTest` cuts the power at the writes, flushes, renames and etcd transactions of a first `init`, a restart, `recover`, a save's pause and a restore, each time alone, with a full disk, an absent host, an empty etcd or a second cut.
If the last status had `Survives` for a power cut, the cluster must then restart without an operator. CI checks every 17th point, and `CHAINKEEPER_CRASH_POINT_STRIDE=1` all.
The simulator has no files of a set, so `scripts/set-crash-points` enumerates those of `save` and `init` on real processes and ext4, without the added faults.
All 4,355 simulated points passed, 2,580 of them with a predicted restart, and so did the 33 of the files. The latter also showed the [hanging `save`](bugs/save-hangs-after-power-cut.md) before its fix.

## A million sessions in one partition

One run on three busy CPUs, with each store node on its own ext4 loop device. The cut dropped the unflushed data. All 1,000,100 sessions and plans returned, and the groups were redundant 5 s after the start.

| RADIUS Starts | Written to each device |
| --- | --- |
| The first 10,000 | 13 to 17 MB |
| The next 980,000, with the compactions | 1,528 to 1,632 MB |
| The last 10,000 | 11 to 12 MB |
| None, for 10 s | 0.6 MB |

## Replies to lost mappings

A power cut loses the mappings, and a subscriber gets its resting block back, so a late reply can reach another of its sockets. That stays a limit.
Under endpoint-independent filtering, such a reply and a first packet to the new mapping are the same input. Only another block avoids it, and a subscriber keeps its public address, whose blocks are finite:
on an address that was over half full, the alternative is to refuse flows for `block_reuse_delay`. Taking free blocks first would help the others, and would double the pool's usage after each cut, at the cost of new subscribers. It was not built.
The safe side is that no other subscriber gets the block, which `DurabilityOracle` checks.
