# A batch of over 20 s never committed

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** After a callback of 21 s, the partition stayed suspended.
- **Cause:** The instance counted the batch's duration as its leader's silence, and discarded the result.
- **Fix:** `PauseFilter` removes a long handler from the instance's time, as it does [a store node's
  pause](long-store-pause-discards-outcomes.md).
- **Test:** `LongDelayTest.InstanceKeepsItsCacheAcrossItsOwnPause`.
- **Rerun:** The script passes.
- **Cost:** None known.
