# `verify` blamed a partition without packets

- **Found by:** `SavedStateTest.RestoresEveryRowAndContinuesVerifiably`, after 1138d9b.
- **Symptom:** `verify` reported a row of the scan detector's `start_time` that it did not expect.
- **Cause:** `process_partition_start` ran for every batch that began at sequence 0. Ticks take no sequence number, and
  the verifier does not see them.
- **Fix:** It runs once, for the batch that uses sequence 0.
- **Test:** `FunctionExecutorTest.PartitionStartsOnceAtItsFirstSequenceNumber`.
- **Cost:** None.
