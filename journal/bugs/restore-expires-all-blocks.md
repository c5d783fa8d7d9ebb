# A restore after the idle timeout halted a large partition

- **Found by:** a model-run audit of the work that grows with a whole table, and confirmed on real processes.
- **Symptom:** 200,000 subscribers of one partition had four port blocks and an identity each. `up` followed `down` after
  `udp_timeout`, and the partition halted with a result of 274 MB. With 500,000 blocks, it stalled for about 10 s.
- **Cause:** The first batch ran every timer of the stop, and each block's release is a record.
- **Fix:** If a partition with 32 MiB of tables is 10 s behind its clock, its leader stamps only ticks until it has caught up. Each
  advances time by 500 ms, or by 1/512 of the time covered so far.
- **Open:** Timers within one step still share a batch. So do all `restored_nat_block` records of a save of 2b51db1, and the timers
  before the reload of a `recover` that changes the configuration. `TimerBatchKnownIssueTest` and `RestoredBlockKnownIssueTest`
  show the first two.
- **Test:** `ExpiryPacerTest`, and `LongDelayTest.LargePartitionRunsTheTimersOfAStopInManyBatches`.
- **Rerun:** The same restore is healthy, and logs all 800,000 releases.
- **Cost:** Packets wait for about 600 further commits after a stop of 5 minutes, and for 3,500 after a day.

## The rest of the audit

| Work | Result |
| --- | --- |
| The IDS reclaims buffers for a full partition quota | Open: one packet took 140 to 370 ms of CPU in the harness, with 200,000 to 900,000 flows (`IdsBufferQuotaKnownIssueTest`) |
| 1,000,000 scan attempts time out at one instant | 6.4 s of CPU in the harness. Live, they would have to share one step |
| The scan detector's reviews after an idle time or a loss, and its reload | They read tables of up to 2,000,000 rows. Not measured with those tables full |
| A Stop without an address, while sessions of 2b51db1 remain | It reads every session. Not measured |
| The IDS's undecided flows and refused alerts | Only at the end of a capture |
| Releases, and reloads of the NAT and the limiter | By reading, bounded by one subscriber's rows, or by the configuration |
