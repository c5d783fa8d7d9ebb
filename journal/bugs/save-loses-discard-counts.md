# `save` lost the count of discarded events

- **Found by:** an independent model-run test of the event archive, by reading.
- **Symptom:** Above 72 MiB of uncollected events, a count waits for the next batch. A paused partition has none.
- **Cause:** `is_flushed` ignored the waiting counts.
- **Fix:** A paused partition stamps an empty batch for them, and a save waits for it.
- **Test:** `PartitionEventsTest.SaveWaitsForTheCountOfDiscardedEvents`.
- **Rerun:** There was no script, and it was not run on real processes.
- **Cost:** One batch.
