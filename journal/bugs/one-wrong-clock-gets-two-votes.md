# One wrong clock got two votes after a repair

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** A repair put a second replica on a host that was an hour ahead. Stamp time jumped, and every mapping
  expired.
- **Cause:** The median counted voters, not hosts.
- **Fix:** The voters of one IP address have one vote, and the log's time breaks the tie of two hosts. A group on one
  host keeps the median of its processes: with the log as two of three votes, it would never follow a step or leave a
  restored time.
- **Test:** `ClockTest.TwoReplicasOnAHostWithAWrongClockHaveOneVote`.
- **Rerun:** The script passes.
- **Cost:** A group on two hosts follows a step only if both make it.
