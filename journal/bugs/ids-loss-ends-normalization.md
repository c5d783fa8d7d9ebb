# Ordinary loss takes connections out of the invariant

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** With 1% loss and reordering, a fifth of the Linux connections raised `stream.limit`. A sender could also reach that limit, or its step budget, on purpose.

**Cause.** At a limit, the default skipped the gap, the copy or the search, and forwarded the segment.

**Fix.** A normalized flow drops the segment before its stream changes, wherever the retransmission is sure to get further:

- *Behind a gap,* at the out-of-order limit, or above three quarters of the subscriber's buffer quota. The gap's own bytes need no room.
- *Behind unacknowledged bytes,* if the copy has no room. Behind a gap or 16 KiB, that starts at seven eighths of the subscriber's quota. The rest is for the segments that cannot wait.
  Flows that have been idle for 10 s lose their copies first, or a vanished peer would throttle the subscriber for hours.
- *If its sender is half a second beyond its step budget.* Datagrams stop being charged at the budget, so forged ones cannot stall a connection. An admitted segment gets its steps whatever the debt.

A larger out-of-order limit was rejected, because the packet that ends a gap inspects all held bytes within one packet's steps.

**What `limit_action` still decides.** No retransmission helps at a flow limit, after an eviction, at the steps of one packet or one search, or at the size of a message. A stream's first unacknowledged segment at a full quota, and
the steps that four remote hosts have taken from a subscriber, are others' doing: a drop would let them stall bystanders. These resources are finite, and each case raises an anomaly.

**Test.** `IdsLossyTransferTest`, and in `IdsStepBudgetTest`, `EachSegmentOfARangePaysForItsHeadAndWaitsForSteps` and `ForgedDatagramsNeitherStallAConnectionNorHideItsSignature`.

**Cost.** Within `stream_depth`, more than 256 KiB behind a loss is sent twice. A sender that needs over a million steps per second for ten seconds is slowed to that rate.

**Regression,** found by an independent model-run test of the network functions. Vanished connections with 3 MiB behind gaps made the detector drop each out-of-order segment of their subscriber, so uploads with 2% loss took 3 s instead of 0.03 s.
The drops began at six eighths of the quota, and kept it from reaching the eviction at seven. Such a segment now first evicts the flows with a gap that have been idle for 10 s. Other flows keep their buffers, or a sender of gaps could erase
a bystander's partial match. The tests are `AbandonedGapsDropNoLaterSegmentBehindAGap` and `BytesBehindGapsEvictNoIdleFlow`.
By reading, the drops remain if such other flows fill six to seven eighths of the quota.
