# Events that give way, and records that do not

## Problem

Every event was a promise. With the collector down, DNS alerts alone stopped a partition in 25 s. One
batch of 401 packets with 16 rules had a result above the 256 MiB of a message; the link closed without
a log line, and the batch was repeated forever.

## Which class is the default?

| Option | Judgment |
| --- | --- |
| `emit_event` stays lossless, and a new method may discard | No released function changes, but each can still stop traffic, and a flood still has no bound |
| `emit_event` gives way, and the new `emit_record` does not | Chosen. It gives way at the 64 MiB at which it used to stop the partition, so a collector's outage loses nothing that it kept before |

Records have 64 MiB of their own. The verifier's entries give way too, at 72 MiB: they are written for
every batch with a shared operation, and would have stopped traffic without any alert.

## Bounding one batch

The verifier cuts batches differently from the cluster, so a limit per batch gives it another result.

| Option | Judgment |
| --- | --- |
| A budget per callback | Independent of the cuts, but 8,192 packets in two phases leave 16 KiB each, and an existing test had 30 kB of alerts per packet. The number of timers has no bound at all |
| A token bucket in stamp time | Needs a row in every function's tables, and so changes the saved state |
| A budget per batch, with a notice in the event log | Chosen. The log fixes the batch, so every instance decides alike. The verifier runs without limits, and a notice stands for exactly its count of events |

The store uses the same notice when its log is full, so the files account for every event.

Rows, records and emitted packets cannot be discarded after the fact. Once they reach 96 MiB, the rest
of the batch is dropped without calling the function, and the verifier repeats the logged range. The
size is checked every 32 packets, and costs a decrement per packet otherwise. It counts opened rows,
also unchanged ones, which is why I raised it from a first choice of 40 MiB. An expiry wave is not counted,
or a jump of capture time would have dropped packets that pass today.

That leaves a single callback, or one expiry wave, above 240 MiB. Timers cannot be postponed without
showing a packet stale state, so the partition halts and names the function.

## Standby collectors

| Option | Judgment |
| --- | --- |
| An election in etcd | A collector that reaches etcd and no store node would keep the role, and nothing changes while etcd is down |
| Every collector writes everything | No takeover at all, and a second copy, but every log shipper sends each alert twice |
| Each partition's leader serves one collector | Chosen. It judges by acknowledgements, so a collector with a full disk loses the role too |

The collector's ID is in its checkpoint and in the partition's log, so neither its restart nor an
election changes the role. Two collectors that start together can divide the partitions, which is harmless.

A reader repeated its request every 100 ms into a cut connection. By calculation, 60 s and 16 partitions
queue 9,600 requests, each good for 256 KiB after the heal. It now closes a connection after 2 s of silence.
