# `status` reported a stalled shard while nothing waited

- **Found by:** an independent model-run test of the replication core. A check of recorded traffic found it too.
- **Symptom:** For 20 s after a replaced instance returned, `status` was `degraded`.
- **Cause:** The shard answered its old requests with `kStale`. They stayed unanswered until deltas arrived, which an
  unassigned instance never gets.
- **Fix:** A batch that a shard calls stale no longer counts as a wait, and is not resent.
- **Test:** `FalseAlarmTest.InstanceWithCommittedBatchesWaitsForNoShard`.
- **Rerun:** Both scripts pass.
- **Cost:** None known.
