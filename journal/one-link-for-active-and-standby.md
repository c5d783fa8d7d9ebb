# One protocol for the active instance and the standby

## Problem

The starting design had an instance discard its cache when a shard answered `Stale`. A short pause
would then cost a cold load of every partition, during which the partition has no standby.

## Decision

The leader applies one rule to every assigned instance: *if batch n is committed and this instance
has not returned it, send it the deltas*. The active instance is also sent the batches after the
checkpoint. The deltas of the two phases are separate, so an instance that ran the process phase of
batch n, and will never get its shard results, takes only the complete phase's delta. `Stale` then
needs no handling at all, and a demoted instance is a warm standby again within one round trip.

## Related choices

- **Repeats go through the shard's log.** Answering them from the leader's applied state needs a
  second set of marks for proposed requests and a list of waiters. Logging every request and deciding
  at apply time has one code path, and repeats occur only after a failure.
- **The shard's order travels with the partition's events.** A journal in each shard would need its
  own consumer, bound and trimming. Each reply names its position instead, and the verifier checks
  that the positions of all partitions tile the order without a gap or an overlap, which also catches
  an operation that ran twice.
- **Requests count operations, not batches.** The starting design named the previous batch. A count is
  the same wherever batches are cut, so the verifier can choose its own batches and still compare
  tables byte for byte.
- **A batch has one edge.** Sessions then own their committed batches, and a dead edge pins only its
  own. With many gateways batches get smaller; a frame is already a batch, so this seemed cheap.
- **Timeouts send probes, never data.** On every link (edge, instance, Raft) a timeout sends an empty
  message that reveals a gap if there is one. A slow receiver thus never gets more load.
- **Reloads and operator commands are records** in an edge's stream, so they get a stamp and
  exactly-once delivery from the code that packets use.
