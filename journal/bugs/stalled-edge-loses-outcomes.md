# A gateway that received nothing for 2 s lost stamped packets

**Found** in the simulator, as the cost of [an earlier fix](one-way-cut-gateway-fills-window.md).

**Symptom.** A gateway was cut off in one direction for 6 s and filled the window. Its packets had changed the state, but never left.

**Cause.** All edges shared one window, so the leader discarded a stalled edge's outcomes after 2 s to serve the others.

**Fix.** Committed outcomes count only against their own edge's window. The other edges do not wait at all, and the rule of 2 s is gone,
with its exceptions. Only the edge timeout discards outcomes.

**Test.** In `EdgeSessionTest`, `EdgeThatOnlySendsKeepsItsOutcomesInAFullWindow` and `ReplicaFromASnapshotLimitsOnlyTheEdgeWithAFullWindow`.
`StoreTrapTest.DeadEdgeDoesNotBlockTheWindow` required the discard within 2.5 s. It now requires that the other edge waits below
100 ms, and that the edge timeout frees the bytes.

**Cost.** Each stalled edge can retain a window of outcomes, so `partition_window_bytes` can exceed `window`. Outcomes hold actions and
generated packets, not the original packets.
