# Subscribers' scan state in their partitions

## Problem

Every attempt and outcome was an operation on one shard, so most batches waited for it, although a
partition already sees all attempts of its subscribers.

## Options

Only the last was built (ff52678).

| Option | Result |
| --- | --- |
| The sources in the process phase | A block depends on outages of the whole cluster, and no shard result reaches that phase |
| The same, and suspects move to the shard | One source's counters are in two places, and each blocked attempt waits for the shard |
| The sources in the complete phase | `Context::defer_operation` passes it the same operations, so one class serves partitions and shards |

Probes that the NAT has dropped still use `call`. With `post`, nothing could emit the event of the
failure that starts a block, and a later query would lose it at the end of a capture. An instance also
waits for the commit of a `post`, so only a change of its pipeline can use their fixed verdict.

## Counts

`bench --flows 200000 --rate 500000 --duration 4s`, seeds 1 to 3, alternating, all verified. Both
programs had a temporary counter in the instance, and differed only in the detector. The machine was
heavily loaded, so batch sizes vary and no time is given.

| | Detector of 8ec9552 | ff52678 |
| --- | --- | --- |
| Packets per batch | 68, 163, 332 | 65, 243, 309 |
| Batches that wait for the scan shard | 76%, 90%, 97% | 1.2%, 4.2%, 5.4% |
| Scan operations per packet | 0.0326 | 0.00018 |
| All shared operations per packet | 0.082 | 0.050 |

About half of what remains are inbound probes. The rest are each partition's four outcome reports per
second, which do not grow with the rate. The `shared` workload has only remote sources, and still has
one operation per packet.

The cost, not measured: the changed words of source rows now travel in the partition's deltas, and the
instance does the work that the shard's three replicas did.

## Migration

A restore passes the saved tables to `FunctionType::migrate_state` (3470072). A rule that maps a key
to a partition would have been simpler, but the bitmap of refused attempts names no source: its owner
follows only from the partition's flow table. Copying it to both sides would leave bits that nothing clears.
