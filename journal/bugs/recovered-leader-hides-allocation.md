# `recover` gave one log position two meanings

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** After `recover` from a deposed leader, an `allocate` was in no file, and the look-up named nobody or
  the lost holder.
- **Cause:** The survivor committed its own uncommitted entries under the old generation. Collectors already had
  other batches at those positions, and skipped them. `kept_until` was the survivor's last stamp, which can follow
  every lost event.
- **Fix:** The recovery entry carries the last position that the survivor knew to be committed. Readers get nothing
  after it until the new generation's first batch, which then holds `partition_recovered` and the events in between.
  That batch is stamped even in a paused partition or with a capture clock. For older files, a time and a sequence
  number that disagree give status 3.
- **On the way:** Two options were rejected on paper. Discarding the survivor's tail loses packets that a follower
  had confirmed. Keeping the old generation for a follower's tail fails if a recovered shard changes the results.
- **Test:** `EventLogTest.RecoveryOfADeposedLeaderKeepsOnlyItsCommittedPositions`,
  `PartitionEventsTest.SurvivorsUncommittedBatchesGetTheNewGeneration`,
  `PortLookupTest.KeptTimeThatContradictsTheSequenceProvesNoHolder` and `PortLookupPropertyTest`.
- **Rerun:** The scripts that showed it pass on real processes.
- **Cost:** Protocol 3. The events of the batches in flight are emitted again, and readers remove the repeats. Files
  that 2b51db1 wrote after such a recovery still lack the skipped records.
