# A full buffer quota stalled its partition

- **Found:** A model-run [audit](restore-expires-all-blocks.md) of the work that grows with a table. One packet took 140 to 370 ms of CPU
  with 200,000 to 900,000 flows.
- **Cause:** For the account of a partition or a remote host, one packet read and sorted all flows, and freed an eighth of the limit.
  Partial files had the same scan.
- **Fix:** Those accounts have replicated eviction queues (`EvictionQueues`). A timer appends a flow after a second without packets, and
  its next packet removes it. A packet evicts only down to seven eighths, and at most 256 owners per account.
- **On the way:** A scan in steps was rejected by analysis: with steps small enough for a batch, the account fills before the scan ends.
  Indexing all flows of an older save at once could exceed the size of a result, so the scan stays until none of those lacks an entry.
- **Remaining:** A subscriber's own limit still searches that subscriber's flows, at most `max_flows_per_host` in each pool.
- **Test:** `IdsBufferQuotaTest`, and `IdsFileRangeTest.AFullSharedAccountEvictsOnlyAsManyFilesAsItAdds`.
- **Later:** For flows, a [clock hand](../ids-flow-state.md) has replaced the queues.
- **Cost:** Outside the quota, a flow with buffers has a row of 32 bytes (56 for IPv6). Once idle it has 176 more per resource, and a
  partial file has 128. Each queue that is not empty has a sentinel row.
