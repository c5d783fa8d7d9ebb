# Changing versions under traffic

## Problem

Every release so far changed the protocol, and three of four functions raised their `state_version`. Each needed a planned stop. `protocol-6.txt` was also rewritten in six
commits under one version, so builds that passed each other's check had different layouts. And the [comparison after a lost build](rolling-upgrades.md) could still halt a partition.

## The encoding

| Option | Result |
| --- | --- |
| A version byte in every message, datagram and entry, and a reader and a writer that carry it | Works, but changes every hand-written header on the packet path. `apply_commit` re-encodes entries and digests hash encodings, so each would need the right version passed in |
| A version per connection | Raft forwards entries as bytes, and retained frames outlive a switch |
| Skip unknown fields, without a gate | An old replica computes other state from the same log |
| **An added field takes no bytes while it has its default, and otherwise follows the value's end** | Chosen. Version 7 pays nothing, an encoding depends only on the value, and nothing is passed in |

The gate is then only "leave the default until the group has logged the version". `LeaderContext::propose` checks it for entries. The price: a version can only add. To drop a field it
needs a new type, whose predecessor the release after it deletes. A header that a payload follows cannot grow either; `decode` refuses that at compile time.

The version travels with each stamped batch, so a partition need not drain before its `VersionEntry`.

## State versions

| Option | Result |
| --- | --- |
| The version in each `ProcessBatch` | A cost per batch, and the verifier and recovery would need it too |
| A row of a runtime table | Its absence has no one meaning after a restore, a power cut or an added function |
| **A reload of the same configuration, which instances load with other layouts** | Chosen. Loading ahead, one stamp per partition, `process_reload` and the failure of a load all existed |

The trap: an instance keeps its last configurations, so a later reload of the unchanged file would have found the copy with the old state version. A marker file gives the bundle
a new hash, and `reload` carries it over. The spec's layouts change when the configuration does, not when the last partition has; otherwise a save in between would name the old version for new rows.

## A lost build

The idea was that a host restarts the old program when its last instance dies. Two things were missing.

- The *new* build has a last instance too: that of the first upgraded host, and no other host has its program. So the package leaves a copy on each host before any restart, and a build that only one
  failure domain has gets no work.
- A start after the death takes the controller's 2 s, and a load of the rules. So the stand-in starts ahead, as the standby.

Instances start stand-ins, not `host`: that covers single units and local clusters alike, and the controller can already reach them. Programs are copied, because a hard link would change with a `cp` over the installed file.

What is lost: before, another build could finish the batches if its operations were the same, even if no host had the old program. That now waits for `recover`.
The first version chose a spare by name, so one that started later displaced the choice, and both loaded the same segment.

With `host`, new instances run while other hosts still have old store nodes. A new shared operation then made replicas differ, so it now needs a state version, or every store node first.

## Measurements

`tests/network/maintenance.py`: five hosts on four CPUs of a busy machine, 600 packets/s and RADIUS, one run each. The next release's function issues other shared operations than the old one, which always halted before.

| Case | Packets | Lost | Longest delay |
| --- | --- | --- | --- |
| `upgrade_and_roll_back`: 13 host restarts, three gateway changes, `--finalize` | 25,288 | 0 | 32 ms |
| `upgrade_with_host_deaths`: six power cuts, one at each stage | 15,494 | 0 | 55 ms |
