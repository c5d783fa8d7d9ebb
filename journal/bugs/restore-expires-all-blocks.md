# A restore after the idle timeout halted a large partition

- **Found by:** a model-run audit of the work that grows with a whole table, and confirmed on real processes.
- **Symptom:** 200,000 subscribers of one partition had four port blocks and an identity each. `up` followed `down` after
  `udp_timeout`, and the partition halted with a result of 274 MB. With 500,000 blocks, it stalled for about 10 s.
- **Cause:** The first batch ran every timer of the stop, and each block's release is a record.
- **Fix:** Before a leader's first stamp, or one that is 500 ms after the previous, it samples the deadline of one row per page. If over
  32,768 rows are due, it stamps only ticks until it has caught up, and each covers about that many. A reload does not advance the time
  meanwhile. The `restored_nat_block` timers of a save of 2b51db1 have one deadline for each 4,096 blocks.
- **What failed:** dd90917 took steps of 500 ms or more in partitions of 32 MiB. That bounded no batch, took 4 to 7 s after a stop of
  days, and [misled port look-ups](backdated-batches-hide-lost-time.md).
- **Rejected:** If instances stopped after a number of timers, the checkpoint's time would pass events that are not yet in the log.
- **Open:** Timers with one deadline share a batch, unless it is [split](../batch-split.md), since no stamp time separates them. So do those of up to
  500 ms in a running partition. A shard runs all overdue timers at once: they have no result, so they delay its node and halt nothing.
- **Attempt for periodic timers:** A pacer that assumed each due timer to repeat every second passed their test. It cut the steps of a table
  without such timers from 32,768 rows to about 300, made 20,000 rows a backlog, and failed both tests of `ExpiryPacerTest`. The leader
  cannot see a period before the handler has run.
- **Not built:** A limit in the instances would cover periodic timers and single deadlines. It needs an event position that lags the checkpoint, and a
  new record format, since the verifier can cut a batch only at a time. Pacing a shard would free its node, but its requests would wait as long.
- **Packets wait for the backlog:** Functions see every timer before a later packet, and a packet's timers can be in any table. With 600,000
  flows of the NAT, the scan detector and the limiter in one partition, the first packet left 5.4 s after `up` began if all had expired, and 2.6 s
  after it if the stop was short. That is one run each, on 4 shared CPUs. `TimerBatchKnownIssueTest` shows this and the shards too.
- **Test:** `ExpiryPacerTest`, `TimerBacklogTest` and `NatMigrationTest.ManySavedBlocksHaveSeveralDeadlines`.
- **Rerun:** A restore logs all 240,000 releases. With 600,000 flows and a stop of three days, the first packet left 2.5 to 7.2 s after `up`
  in five runs, against 7.3 s in one run of 54d92a3. The load average was about 100 on 32 CPUs.
- **Cost:** Packets wait for one commit per step. An idle partition whose ticks are 500 ms apart samples at each.

## The rest of the audit

| Work | Result |
| --- | --- |
| The IDS reclaims buffers for a full partition quota | [Fixed](ids-buffer-quota-stalls-partition.md) |
| 1,000,000 scan attempts time out at one instant | 6.4 s of CPU in the harness. Live, they would have to share one step |
| The scan detector's reviews after an idle time or a loss, and its reload | They read tables of up to 2,000,000 rows. Not measured with those tables full |
| A Stop without an address, while sessions of 2b51db1 remain | It reads every session. Not measured |
| The IDS's undecided flows and refused alerts | Only at the end of a capture |
| Releases, and reloads of the NAT and the limiter | By reading, bounded by one subscriber's rows, or by the configuration |
