# `recover` repeated a timer's record

- **Found by:** an independent model-run test of the event archive, and one of restores.
- **Symptom:** A `release` of the lost batches was in the files, and in the output of `events`, twice.
- **Cause:** The recovered state still has the row, so its timer expires again. The store cannot know what a reader
  has.
- **Fix:** The collector and `events` keep the hashes of recent events, and leave out those that return after a
  recovery. A look-up needs a block's repeat, so the collector writes it as `repeated_nat_block`.
- **Test:** `PortLookupTest.TimerThatExpiresAgainAfterARecoveryIsOneEvent`.
- **Rerun:** The scripts that showed it pass on real processes.
- **Cost:** Up to 32 MiB for two million hashes; speed was not measured. A collector that has restarted since the
  first copy writes the second, and only `events` removes it.
