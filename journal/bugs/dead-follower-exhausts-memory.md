# One store node's death made the survivors outgrow their memory

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** With 16 partitions and no spare, both survivors grew from 40 MiB to 2 GB.
- **Cause:** Each replica kept up to 128 MiB of log for the dead follower, and nothing bounded the sum.
- **Fix:** A follower that is silent for 10 s holds no entries. A node's replicas share a budget of 256 MiB, of which
  the longest logs give way first; snapshot transfers speed up as it fills. Each keeps 8 MiB, because a deferred
  follower needs that after a failover. A check every 50 ms,
  the first attempt, let the sum pass the budget in between.
- **Test:** `LongDelayTest.NoLogIsKeptForADeadFollower`,
  `LongDelayTest.LogsForAPausedFollowerStayWithinTheBudgetOfTheNode`.
- **Rerun:** The script passes: 78 and 73 MiB after 103 s, against a limit of 364.
- **Cost:** A follower that returns after 10 s needs a snapshot. Speed not measured.
