# Arrival times and progress records

## Problem

A stamp's time meant both order and arrival. The difference was stored in its six lowest bits, as a power of two, and three
functions each guessed from it. The known issues showed the result: blocked innocents after a gateway's crash, scans that waited
for the next packet, flows that lost their port, and a limiter that passed more than its bound. Eleven NAT tables existed only to undo
expiries, and a pacer sampled deadlines to keep a batch of timers small. After an overload, established flows still waited 4 to 14 s for timers.

## Rule

Only a gateway knows what it has received. It reports one time before which every packet has left or is lost. The leader logs the
minimum over an explicit set of gateways, and timers that must not overtake a packet run at those records.

"Has left" is stronger than "is stamped", and cheaper. An outcome is released only after its commit, so a status needs no order with the
frames, and can go to all store nodes at once. It also bounds a packet's departure, which a timeout for a reply needs.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a wait is stored | 2 bytes per record, on a 1 ms grid of the clock. A descriptor has them only when they change | Per run: kernel timestamps and second passes differ by packet, and would cut a frame at each. A rounded difference reorders arrivals by up to 1 ms |
| Clock conversion | The least difference between send and receive times, so never early | The wait that the edge measures misses the time in a paused leader's socket |
| Status traffic | One datagram per gateway, store node and 100 ms, with at most 24 exceptional partitions | A probe per partition: 2,500 per second and gateway thread at 1,000 partitions. One time for the whole gateway: one halted partition would disable the timeouts of all |
| An idle gateway that can only send | Its status requests a reply from each store node twice a second, and `status` counts it as cut off after 2 s without one | Its progress alone: without a packet it is never late |
| How the verifier sees a record | An entry in the event log, with the next sequence number and a time of its own | A sequence number of its own leaves a gap in each edge's history, and in `packets.csv` |
| When a record is logged | While packets or due timers wait for it | Every 100 ms: without a collector an idle partition's event log would fill in about 17 hours |
| Timers per record | 1,024, and the next record at once | 32,768 per 100 ms: at 5 us per NAT flow that is a stall of 160 ms, and less than an overload can add |
| Shards | 8 timers before each operation | A count per log entry depends on ticks, which the verifier does not see |
| A gateway that exits without `--announce` | Stays registered | Unregistering it after a second without input. A static route still leads there, and the answers that it loses would block their subscribers |
| A successor | The same name | The same host: a restart of one gateway would replace its crashed neighbour |
| A fragment that waits for its first one | It arrives at its release, but at most the hold timeout after it was received, and holds the progress from then on | Its own arrival time: with two gateways some fragment always waits, so all deferred timers would be 1 s later. The time of its release alone: after a pause the NAT had dropped the datagram |
| A packet to a new pool prefix | The first function's instance names the second partition | The leader cannot: a configuration is opaque to it |

Exact timers precede every later stamp, so packets must wait for them. Deleting their pacer was wrong: one batch of millions of timers can
exceed the limit of a result, and halt the partition. It now samples only the exact tables, which each result names. A replica that has
applied no result samples all tables for one step. It counts each due row as a timer with a period of 500 ms, also while its batch is uncommitted, and reads small tables whole. So a step no longer grows with the stop; only a shorter period enlarges it, in proportion. Ignoring the rows of the uncommitted step was the first bug: the stamp time then jumped to the clock.

## What failed

- The first clock estimate took the minimum of each 10 s without allowing for drift inside the period. At 400 ppm it was 3.6 ms early.
- A TUN queue that overflowed was no reported loss: a long delay had stood in for it. The reader now counts consecutive reads.
- After a `recover`, a deferred timer runs again at another time, so its event was no longer recognized as a repeat. It now has its deadline.
- Reporting the lost batches' packets as delayed for a whole lease made every port look-up undetermined for 30 s. The report now ends when `complete_until` passes the recovery.
- Joining the threads' latest reports misses a packet that moves between two threads. `ProgressBoard` joins two complete rounds.

## Limits

- **A dead gateway with static routes.** Its silence is the same input whether routers still send it answers or not. In the first case a
  timeout must block nobody, and in the second it should. The leader reports a loss until an operator says which holds.
- **A paused TUN gateway.** A read returns no timestamp, so evenly spaced packets and a burst at the end of the pause are the same input. The
  limiter must drop the second, so both arrive when they are read. VXLAN has the socket's timestamps, and the XDP program writes one into the frame.
- **A delay of over `--edge-timeout`.** Rows cannot wait forever in finite memory. Older packets count as lost.

**Independent model-run review:** checked; the first and third proofs hold. The second is **no inherent limit:** the kernel knows the times, and a packet socket or a tc program could report them ([fixed later](gateway-arrival-order.md)). Nor were large batches of exact timers one; the next section has what is left of them.

## Exact timers with one deadline

They share a batch, and so does everything that one packet's callback does. That is a limit of a stated resource, the 240 MiB of a batch's result, and not an effect of a stop:

- An exact timer precedes every stamp at or after its deadline and follows every earlier one. So no record, checkpoint or saved state lies between two timers of one deadline, and packets wait for all of them however they are divided.
- A handler can only set a later deadline, so the batch runs each row at most once. Its size is bounded by the table, and is the same without a stop (`StopJoinsNoLargeDeadlinesInOneBatch`).
- Beyond the limit the partition halts, and gives no wrong answer. `Expiry::kDeferred` has no such bound to meet.

Two ways to divide them were weighed and not built. Ticks that stop after a count leave a checkpoint that the verifier cannot reproduce from its time. An offset of some nanoseconds per slot changes the documented order, and expires a row early or late.

**Independent model-run review:** the wait is inherent, and the halt is not ([review](review-of-the-features.md#limits)).

### An attempt to remove the halt

The halt is [now gone](batch-split.md). Its cause is wider than one deadline: the leader stamps a batch before anyone knows the size of its result. Timers 1 ns apart, or three functions with 96 MiB each, reach the same limit.

| Option | Verdict |
| --- | --- |
| Steps of a fixed count, logged like progress records | On paper. The leader must foresee a dense deadline and hold packets before it. A sample can miss one. An exact count admits only a step of timers per round trip, which stalls packets in an overload. A replay has no such foresight, and a count bounds no bytes |
| The instance stops at a size | On paper. The stamped records behind the remaining timers must be refused, and a reload cannot be |
| Cut the pending batches again after an overflow | On paper. It needs no foresight and loses nothing, so it is the one to build. Shards store their replies by batch, and would have to answer other cuts |
| Send the result in authenticated parts of 1 MiB, up to a sixteenth of the host's memory | **Built (195f7404), and rejected** |

That commit ran timers of one deadline with 100 kB of records each, on a local cluster with three store nodes and encryption, once each on a busy machine:

| Result | Effect |
| --- | --- |
| 1 GB | Every record was collected. But the run took 116 s, the partition reached term 118 and each shard a term above 60, and each store node peaked at 10 to 12 GB |
| 3 GB | No later packet was forwarded within 120 s |

One callback's 270 MB, without encryption, committed within 10 s in three runs. The likely cause of the elections is that each copy of the whole entry stops an event loop for longer than the failure timeout.
The guess that only the message's size stood in the way was wrong: the halt of one partition protects all other groups of its store nodes, and a fix must bound each log entry.

### A design that cuts the batch again

This was worked out against the code; [the built design](batch-split.md) differs from it. It is no inherent limit. A halt gives no wrong answer, and an error in the first three rows below would.

A budget of callbacks, after which "no record was consumed", does not suffice. A deadline can lie between two records of a batch, and by then the earlier functions have sent the shards
their operations for that whole batch and for later ones. One time per batch would cure the first half, but a replay has a time per packet.

So after an overflow the leader logs a split, and the instances load the checkpoint again. The batch then commits in *pieces*, one at a time. A piece has at most one record, and a bounded number
of timers of one deadline, which is its end time. Its result names the next deadline. If the complete phase has due timers, the process phase runs none, because completions follow them.

| Part | What it needs |
| --- | --- |
| `ShardState` | It recognizes a repeat by batch index and digest, and both change. It must answer a range of operation indexes from the stored results, and keep those until the pieces are committed |
| A shard's recovery during the pieces | `superseded_requests` also matches by batch index, so another shard would execute the renumbered requests twice |
| `ResultLimiter` | The first execution may have refused packets that a piece admits. The operations then differ, and a range has no digest to show it. The pieces must repeat the refusals, as the verifier does |
| `PartitionState` | A deferred follower has no records, so each piece's stamp must be logged. Notices, `chain_end` and the replacement of the stamp entry refer to batch indexes |
| The verifier | It ends a batch only at a sequence and a time. If timers of one deadline issue operations in both phases, it would wait forever for results that the shard ordered after the first piece's completions |

Timers with distinct deadlines would cost one commit each, until `TableSet` can name the deadline of its n-th timer.

## The rules as implemented at commit deb23283

Every 100 ms a gateway sends each store node its *status*: up to when its packets have left or are lost, and its last loss.
A leader logs the minimum over its registered gateways as a *progress record* (`chainkeeper/progress.h`). A silent gateway
holds that back for at most `--edge-timeout`, and from then on counts as a loss. *Deferred* timers run at these records, a
bounded number each, so packets pass between them. The records reach the verifier through the event log.
