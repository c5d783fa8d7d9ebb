# After `recover` or an outdated restore, look-ups named the wrong holder

- **Found by:** an independent model-run test of the operator's tools at 54d92a3.
- **Symptom:** In a partition of 600,000 flows, up to 5 of 60 look-ups of lost packets named another subscriber, and most others proved "nobody".
- **Cause:** A regression of dd90917. The batches that run overdue timers have times in the past. The look-up took the first for the start
  of the cluster or generation, so they covered the lost time.
- **Fix:** Each such batch has a `timer_backlog` event with the clock's time, and coverage starts there unless the stop was planned.
  A save waits for the last step, even in a paused partition, so no saved time lies within the lost interval.
- **Test:** `PortLookupTest.TimerBacklogAfterARecoveryDoesNotCoverTheLostBatches` and `TimerBacklogLookupTest`.
- **Rerun:** All 60 look-ups are undetermined after either fault, also if all 600,000 flows expire during the stop.
- **Cost:** A new log entry, and two fields in a replica's snapshot. Files that builds from dd90917 to 54d92a3 wrote keep the wrong time.
