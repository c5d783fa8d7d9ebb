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

## Left as it is

After a missing file, a release shows who held the block just before it. The look-up does not use that,
and reports the whole interval as unknown.
