# Reordering with timestamps hid a signature, or dropped a good segment

- **Found:** An independent model-run test of the network functions.
- **Cause:** Segments with stale timestamps were kept only in order. One that was a tick too old was dropped
  unless the flow had had a gap.
- **Fix:** Unconfirmed bytes are kept by range, in blobs whose old content is the case of one range. A segment
  that is one tick too old always joins the stream, and `UnacknowledgedBytes` replaces the separate copies.
  With a drop rule, stale data joins too: one lost ACK with a high timestamp had made all later data
  unconfirmed, and so exempt from drops.
- **Test:** `IdsDiscardedBytesTest.StaleSegmentsInAnyOrderJoinTheStreamWhenAcknowledged`,
  `AnOvertakenSegmentIsForwardedWithoutAnEarlierGap` and `ADropRuleStopsSegmentsThatOnlySeemStale`. Both
  scripts pass on real processes.
- **Cost:** After a decoy that is one tick too old, the real bytes are dropped with an anomaly. Before, the
  decoy was dropped and they alerted.
