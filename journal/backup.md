# Backups, outdated restores and another number of partitions

## The cut of a backup

A backup needed `save` and `resume`, which stop all traffic. Without a pause the groups' snapshots
are of different times. Only the pairs of a shard and a partition matter: a shard that is ahead of
a partition counts an operation twice, because the restored partition runs its timer again. So the
shards are read first, and each partition only after it has committed every batch that it had
stamped by then.

| How to know that | Verdict |
| --- | --- |
| Wait until `status` shows `committed_record_count` at the earlier `stamped_record_count` | The first design, and wrong on paper in two ways. A report is up to 200 ms old, so it can precede the shards' snapshots. And a batch of ticks runs timers without any sequence number |
| A flag in `RequestSnapshot`, for which the leader waits | A replaced leader has nothing pending and answers at once. It also needs state per request in the store node |
| Commit a command that no function receives, and accept only a snapshot past its sequence number | Chosen. It needs no new message, it proves the leadership, and a recovering partition refuses it until its tables are whole |

The snapshots are read one at a time with the background pace that replicas use for each other. With
4 million flows in 6 partitions, 300,000 packets/s for 25 s, and one backup after another, on an
otherwise idle machine with 32 cores, alternately:

| | Longest delay, ms | p99, ms | Lost | A whole backup |
| --- | --- | --- | --- | --- |
| No backup | 9.4, 10.0 | 2.70, 2.67 | 0 | |
| Backups | 11.0, 13.9, 10.5 | 2.88, 2.83, 2.79 | 0 | 1.24 GB in 28.0, 29.6 and 28.9 s |

A third run without backups failed the script's checks, and its message was not kept. The last
backup of each run outlasted the traffic. The urgent pace of `save` was not measured.

A set's ID has the pause revision, which is odd. A backup takes an even number from the clock. So
its files never have the names of the previous set, the manifest's rename completes it, and
"outdated" is a property of the ID that no copy of the directory can lose.

### A later run that missed

The same command with `DURATION_SECONDS=35` ran once with the [reserved shares](reattach.md#the-reserved-share), on an otherwise idle machine of that kind. It **missed** both targets.
The gateway shed 96,011 of 21.6 million packets as an overload, the p99 was 5.5 s and the longest delay 9.4 s. The median was 3.1 ms, and no packet was wrong.
The three backups took 4.6, 23.9 and 28.7 s, and the last wrote 1.3 GB. A run on 16 vCPUs, of which the host withheld much, was saturated throughout.

The cause was in the benchmark, and showed without backups too. The routers open the flows in a closed loop, whose window treated a packet as dropped once one of the next 64 had arrived.
The opening saturates the cluster, and the fair queue then reorders flows, so the window no longer bounded anything. In a timeline of the gateway's counters, the opening offered
1.1 to 1.4 million packets/s while the output fell to 0.76 million. It had **1.3 million packets in flight for a window of 24,576**, and the timed part began with that backlog.
The guess that the opening's timers caused it was wrong.

`SendWindow` now counts an overtaken packet of the opening until it arrives or 2 s have passed, and the samples stay within the window. The packets and the timed part are unchanged.
Each row is one run of 25 s, on 16 CPUs of a machine with 32 that **other work shared**:

| Window | Backups | Load average | Lost | p99, ms | Longest delay, ms |
| --- | --- | --- | --- | --- | --- |
| Former | No | 61 | 500,404 | 6,677 | 10,013 |
| Corrected | No | 50 | 0 | 12.9 | 34.1 |
| Corrected | Yes | 52 | 0 | 8.0 | 30.6 |
| Corrected | Yes | 66 | 0 | 21.8 | 75.7 |
| Corrected | Yes | 63 | 0 | 21.1 | 72.0 |
| Corrected | Yes | 26 | 4, in the opening | 4.6 | 12.1 |
| Corrected | Yes | 23 | 0 | 4.6 | 13.2 |
| Corrected | Yes | 22 | 0 | 4.6 | 15.2 |

The last backup of each run wrote 1.3 GB in 27 to 28 s, and outlasted the traffic. Three further runs of 88935291 on all 32 CPUs, with no other work, lost nothing. Their p99 was 4.4 ms, and
their longest delays were 14.0, 7.6 and 20.3 ms; the last is 0.3 ms above the target. Two faults of `gateway-load` remain:

- The opening still saturates the cluster, so the gateway can shed a few packets, which fails the script. Two runs of `mobile` shed 238 and 0, and one with the former window 11.5 million.
  They may be scanners' probes, which the fair queue drops early in an overload; that was not checked.
- Without `--rate`, the timed part still treats overtaken packets as dropped. The functions drop 2% there, and a timeout for each would close the window. One such run of `operator` shed 35,413 packets.
  The streams would have to mark the packets that they expect to be dropped.

## Leases after the set

The cluster that ran past a set may have leased any block until it stopped, and nothing in the set
says when that was. The restore is the only upper bound.

| Option | Verdict |
| --- | --- |
| As before: allocate at once, and document it | A block gets a new holder while remote hosts still send to the old one |
| The command waits for `block_reuse_delay` | Also stops IPv6, RADIUS and commands, and trusts the clock of the operator's host |
| Read the later leases from the archive | The archive can end before the cluster did, and a restore must not need it |
| The NAT starts no lease for `block_reuse_delay` after its first stamp | Built, as `restore_quarantine` |

A lease that is open in the set cannot have gone to anybody else before the set's time plus the
delay. So the leases of a recent set continue at once, and those of an older one wait too. This is
an inherent limit: a history in which the old cluster stopped at the backup, and one in which it
gave the block away a second ago, leave the same set.
**Independent model-run review:** checked; the proof holds. Waiting is the safe side, and the default takes it.

For a while it was off by default, because earlier releases forward at once, and most restores
follow the old cluster's end by more than the delay. That was wrong: a quick restore reused a block
after 0.8 s instead of 4 s in `backup_test`, and only the operator knows that the old cluster has
been down for long enough. Two ways to serve more during the quarantine failed on paper:

| Option | Why not |
| --- | --- |
| Lease the blocks that were never used first | Nothing bounds how many the old cluster leased after the set |
| Keep a reserve that only a restored cluster leases | It takes capacity from every cluster, and a second restore of the same set reuses it |

The first stamp comes from a recovery record, as after `recover`. Functions already handle that
case: the last batches are undone although their packets have left. The NAT recounts its pool in
the shard, and the IDS stops trusting the sequence numbers of its normalized flows.

## Another number of partitions

A subscriber's partition is a hash of its address, and a public address's partition is its index
modulo the count. After a change nearly every subscriber is in another partition than its blocks,
so its flows cannot continue. What remains is exactly what survives a power cut, and the same
`process_recovery` rebuilds the rest.

Steering by key size would need no hook, but a `PortBlock` and a `HostId` both have 8 bytes. So a
function moves its own rows, and one that has durable rows and no hook prevents the restore.

The new partitions could log the release of each lease. The look-up would then have to join two
partitions' logs, for an address whose old partition it may not know. Instead the leases end with
the saved cluster, their blocks rest as orphans, and the look-up starts such a cluster with no
holder. Each new partition starts at the highest saved sequence number, so that functions do not
take it for one that has seen every flow from its start.
