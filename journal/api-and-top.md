# The API: where its answers and its audit records come from

## Problems

`state --address` copies a whole partition, and the totals of all subscribers took a dump of 81 MB. A command made a new client and read the partition's events
to learn its result, which took over 100 ms. The goals are 100 ms for a subscriber among a million, 2 s for `top`, and 2,000 plans per second.

## Reading state

| Option | Judgment |
| --- | --- |
| A snapshot from the store | A partition of 62,000 subscribers and 2 million flows is hundreds of MB |
| A scan in the store | It has no index and no schema, and its thread carries the packets of many partitions |
| A command in the log, with a reply | Routing and failover come free. But a read would take a sequence number, break the verification of a replay, and wait in a paused cluster |
| **A message to the active instance** | Chosen. It has the index. The answer can be a few batches ahead of the commit, which suits a help desk and never reaches a look-up |

The first version trusted the instance that the cached status named. One that had been paused and replaced answered with state from before a confirmed change, and a limit on
its leader's silence did not help, because queued messages renewed the contact. So a read first asks the voters, as Raft's ReadIndex does. A leader whose term a quorum confirms names
the active instance and the committed batch, and an instance refuses below that batch.

A scan returns the raw counters of 8,192 slots, and an instance has one query at a time. A row has the same slot on every instance, so a scan survives a failover.

For `top`, a sketch of heavy hitters would cost every packet, and a copy of the first scan in the instance would be state that a failover loses. So the client gets both scans,
16 bytes a row, and subtracts them. The IMSI has no index either: a replicated one would cost every RADIUS Start, and a scan compares 15 bytes of each row.

Idle clients first kept their connections without running their event loops. A key rotation would have waited for them, so the main loop polls them.

## The audit record

| Option | Judgment |
| --- | --- |
| A file of the API process | That is state, on one disk |
| A record first, and then the change | Two waits for the disks, and a record of a change that may never be sent |
| **The record inside the command** | Chosen. Both commit at one stamp, and the outcome leaves only after the disks have them. A look-up sends an empty command |

A power cut once left a remote address blocked without a record, because its shard had flushed and the partition had not. Those changes therefore write a record first too.

Such a command's events return in its outcome, so the API reads no event log. That has room for 1,500 bytes, so `command` still reads the log.

## The delay of traffic

On a busy machine the API set 322 plans per second, and traffic stalled for 2 s during those and during `top`. The guess that `top` scans a table in one step was wrong.
A flush took 47 to 65 ms on that shared disk. With the files in `tmpfs`, on the same four busy CPUs, the API set 1,977 plans per second, and no packet waited over 22 ms during `top`.

Each change holds its partition's output for one flush. Letting packets pass that gate was rejected: a plan or a block would act on packets, and a power cut could then remove it together
with its audit record. Fewer, larger flushes do not help either: for a p99 below the flush time, the gate must be closed for under 1% of the time. So the disks must flush well within the latency limit.

That is not sufficient. On 32 otherwise idle vCPUs, commit cf0519cb [missed the rate of plans](../docs/performance.md#a-large-site), although a similar machine flushed in 0.2 ms. That run was not profiled, and the host
withheld 6% of the time. The suspect is the one CPU that `bench` gives to all disk threads, etcd and the controller, which [`reattach`](reattach.md) saturates too: 2,000 changes are up to 6,000 flushes a second.
The next step is that CPU's load during the plans.

## Tokens

A signed token needs a list of revoked ones anyway, and a key that must be rotated. etcd has the hashes of random tokens instead. A cache would let a revoked token work
for its lifetime, so every request waits for a read that started after its arrival, and concurrent requests share one. Without etcd the API refuses.
At 1,850 requests per second, back-to-back reads cost etcd a third of a CPU, over half of what the API itself took. So reads start at least 10 ms apart.

## The identity in an alert

The NAT has the owner, and the IDS can run on another instance. A collector could add the name, but two collectors with different gaps would write different lines, and `run` has none.
So the IDS follows the session records in a table of its own, 152 bytes a subscriber, which only an alert reads. The table is not durable, so after a power cut the name is absent, never wrong.

A payload rule has no transaction, and keeping one for every flow would cost packets without alerts. So the alert parses its own packet, and only if that has one message.
