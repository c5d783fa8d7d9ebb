# After a long stop, the scan detector's reviews stalled the restored partition

- **Found by:** an independent model-run test of 743868b.
- **Symptom:** 25,000 remote sources had an unanswered attempt at `down`. After `up` a week later, the partition took no packet.
- **Cause:** Each source's review polled for a watermark for 30 s, and then hourly, with a call to a shard each time. The pacer counts rows,
  so one batch ran millions of reviews.
- **Fix:** Polling stops two `attempt_timeout`s after the last packet, and later intervals grow eightfold. A packet still resumes it at once.
  The shard keeps a waiting detection for twice that interval.
- **Rejected:** A pacer that assumes every timer to be periodic takes many small steps for ordinary tables.
- **Test:** `ScanWithdrawalTest.WeekWithoutAPacketHasFewReviews`.
- **Rerun:** The first packet left 6.3 s after `up` began, at a load average of about 70 on 32 CPUs.
- **Open:** The pacer still counts a periodic timer once (`TimerBatchKnownIssueTest.PeriodicExactTimersUseBoundedBatches`).
- **Cost:** The first packet after two `attempt_timeout`s, instead of 30 s, visits all waiting reviews.
