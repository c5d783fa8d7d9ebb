# A large log entry deposed every leader

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** After `resume`, 100,000 flows expired in one batch. Over 100 Mbit/s links the partition had 25 leaders
  and no packet in 60 s.
- **Cause:** A follower answers only whole messages. Check-quorum and the follower's election timeout both counted the
  transfer as silence.
- **Fix:** Neither timeout runs while the connection's probes wait behind data and `StreamMonitor` sees bytes arrive.
  Splitting the wave was rejected: results must not depend on where batches are cut. A result above 240 MiB therefore
  still halted the partition, until batches could be [split](../batch-split.md).
- **Test:** `LongDelayTest.EntryThatOutlastsTheElectionTimeoutCommitsInItsTerm`.
- **Rerun:** Nine of ten runs pass; in the other, on a busy machine, the set-up failed before the fault.
- **Cost:** A leader whose connections work but crawl keeps its group.
