# Two builds in one cluster

[Changing versions under traffic](versions-under-traffic.md) has since replaced the planned stop between versions, and the comparison.

## Problem

Failover assumes that any instance's result is as good as any other's. Two builds of a function break that: an
instance that ran ahead keeps tables that differ from the committed ones. Also, the codec follows the structs, so a
new field changed the protocol and the stored formats silently.

## Options

Only the chosen design was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is a build? | A number that the author increases, and may forget | The linker's build ID. Equal behaviour in two builds costs only one more log entry |
| Who switches? | The controller, by a reload. Failover would then depend on it | The leader. It stops dispatching, waits for the commits, and logs the build |
| Two protocol versions at once | Converters for each message | One version per cluster, and a planned stop between versions |
| Golden tests | Sample values for every struct, which a new field leaves at zero | The encoding's structure, by reflection, and sample bytes for the formats without the codec. Swapping two fields of one type is not detected |

## When the last instance of a build dies

Its uncommitted batches cannot be replayed, and their shared operations cannot be undone.

| Option | Result |
| --- | --- |
| Wait for the old build | Exact, but restarting the last old host undrained becomes an outage |
| Start a recovery epoch | Never stops, but shards would execute different operations in addition |
| **Discard caches and results, and keep the shards' epoch** | Exact if the new build repeats the operations. Otherwise the determinism check halts the partition, and `recover` continues it |

No option is both exact and available. Other partitions have seen the old operations, and their packets have left, so a
shard cannot undo them; and only the lost build can compute the rest of those batches. Dropping their packets would leave
their shared operations applied without their other changes.

The new build is [compared](bugs/returning-build-stays-halted.md) before it changes anything, so the old one can always continue.
All caches of the partition are loaded again, so the leader first waits 0.7 s. To make the case rare, the
controller assigns a standby of the same build, and `restart --upgrade` starts the new instances before it drains the old.

Shared operations run on every replica, so no stamp can separate two builds of them. A change of their effect needs a
new `state_version`. If its author forgets that, only the comparison of replicas notices.

## Measurements

`scripts/upgrade-demo` passed 3 of 3 runs with separate instances and 3 of 3 with one segment, on a busy 32-core machine:
231 to 250 MiB at 10 MiB/s, with the active old instance killed as its upgrade began. Of 20,000 simulator seeds with chain
changes and up to three builds, one failed: a delayed reload request changed the layout while the simulator read the history.

## What failed

Simulator seed 100005827 stalled. `scale` had removed the only instance of the logged build from the placement, so it got
no more configurations, and could not finish a stamped reload. Before, any other instance would have taken over. The
controller now loads configurations on every assigned instance.
