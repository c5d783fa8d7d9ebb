# Port look-ups across restores

## Problem

`events --public-ip` treated every restore of the preceding cluster as a planned stop, and a restore of
an older one as a return to that cluster's last state. With one block, `save`, a reassignment and
`up --accept-outdated-state`, the NAT translated for the first subscriber while the look-up named the
second (`tests/blackbox/port_lookup_test.py`). A deleted file between two others also let a lease run
past its release.

## Options

None but the last was built.

| Option | Result |
| --- | --- |
| The time of the save in `cluster_start` | Not enough. With capture time each partition has its own clock, and packets after a `resume` can have the time of the save |
| Each partition's next sequence number | Not enough. A timer has the sequence number of the next record, on either side of the save, and `recover` reuses sequence numbers |
| The NAT emits its open blocks after a restore | Needs no older file, but adds a callback to the function API and one event per block to every planned stop |
| Generation, sequence number and time of each partition | Chosen. It orders every event but a release with the save's sequence number and microsecond, which is reported as unknown |

The positions are in the `ClusterLayout`, at 20 bytes per partition of a restored cluster.

## Details that a position does not solve

- The collector can start long after the cluster, so a restored lease starts at `restored_at`.
- An overdue timer has its deadline as the timestamp. After an outdated restore that can precede the
  old cluster's end, so the old lease is closed and a new one opened, even for the same subscriber.
- Deleting old files removes a cluster's `cluster_start` and its `partition_recovered` events. Each file
  therefore starts with its number, its cluster and the generations.
- The first version failed the property test in `lease_history_test.cc` in two ways. With capture time,
  a missing file can hide a whole cluster (seeds 20 and 52). A missing file before a repeated
  `cluster_start` can hide a recovery (seed 293), so those events are ordered by their live time.

## Coverage

All of that took the absence of an event as proof. After the collector had run on another host, the look-up
named the previous holder, and it named someone for a time five months ahead. Since 0658d32 an answer needs
a recorded range of the partition's log.

| Question | Rejected on paper | Chosen |
| --- | --- | --- |
| Where is the range? | Lines in the event file: an idle cluster would feed log shippers forever. The checkpoint: it claims lines before they are in the file, and is lost when files move | One file beside each event file, written after the lines and before the acknowledgement |
| What is a position? | The index of an entry, reset by `recover`: that was why events were written twice. Keeping the index is not enough, because the survivor executes its uncommitted batches again | The batch and the generation that stamped it, as Raft's index and term. Positions only grow, so the reader has no case for a recovery |
| Does a collector reach the save? | Assuming so: a standby may have taken the last events | The save waits for the acknowledgement of the last batch |

A recovery now also undoes a lost release, which used to leave a block in use with "no subscriber".

`port_record_test.py` gives each free block to a new subscriber at once, and looks up both ends of each
lease, 50 ms inside by the client's clock. Commit 8ec9552 gave 98 wrong answers of 268 after one rolling
restart, one move of the collector, a pause and a planned stop. With 100 restarts and five of each of the
others, 0658d32 gave 6,978 right answers of 6,978 from both directories; the first alone gave 6,839, and
139 times status 3. Every stamp lay between the client's times of sending and receiving.

## Left as it is

The released files have no ranges. A gap in them shows only if a block's events do not alternate.

A lease is unknown for its whole life if its allocation is in a lost directory. Logging the open blocks at
intervals would bound that, at one event per block and interval.

After a missing file, a release shows who held the block just before it. The look-up does not use that,
and reports the whole interval as unknown.

## Further rules of the look-up

- Unrelated clusters, without an event of the address, cover nothing.
- A delay counts until 50 ms after its `until`, or for `--edge-timeout` if it lasts at a save or a `recover`. It includes packets between two subscribers that waited in another partition.
- A lease that spans a `chain_changed` of 2b51db1 needs proof that the NAT was kept: its release, its `restored_nat_block`, or the release of an older block of the address in the same file.
- After a `recover`, a partition emits the events of its last batches and of their timers again. An event of a deferred timer has its `timer_deadline`, by which a query drops the repeat.
- After `init`, events have one copy until the second collector has caught up.
