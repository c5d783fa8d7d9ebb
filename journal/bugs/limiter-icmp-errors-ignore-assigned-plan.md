# The bucket for ICMP errors ignored `set-plan`

- **Found:** An independent model-run test of the network functions. A subscriber with an assigned plan of 8 kbit/s
  passed 500 kB per second of errors that quoted a neighbour.
- **Cause:** Such an error arrives in the quoted subscriber's partition, and only the sender's partition knew the assignment.
- **Fix:** Each assignment is also posted to a shard. The error looks its sender up there, and is policed in the
  complete phase. The limiter's state version is 1; a restore copies older assignments to the shards.
- **Test:** `RateLimiterTest.AnErrorThatQuotesAnotherSubscriberHasItsSendersAssignedPlan` and `LimiterMigrationTest`.
  The script passes on real processes.
- **Cost:** One shared operation per such error and per changed assignment, and a second row per assignment. These
  errors count in `aggregate_plans` instead of `plans`.
