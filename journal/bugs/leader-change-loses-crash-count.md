# A leader change lost the crash count

- **Found by:** an independent model-run test that paused random processes of the test suite.
- **Symptom:** No alarm or capture followed two hangs, and `defective_function_test` timed out in 1 of 13 runs with random pauses. Each new
  leader also gave the batch to two more instances, which could stop all partitions.
- **Cause:** Only the leader held the count and got the notices, and a new one ignored those of earlier hangs.
- **Fix:** A `HangNotice` names its batch, segment and build, and goes to all voters, which relay it to later members. Each replica keeps
  the last 16. A leader counts those whose batch has no result, whoever dispatched it. The batch is appended and signed when the notice is
  sent. Without it, two old hangs in batches that other instances passed would suspend a healthy partition for good.
- **What failed:** With notices alone, a replica that led within one notice interval of joining hung two more instances. A new leader now
  waits 500 ms if the log has a suspension.
- **Remaining:** A hung process learns no new addresses. If no store node that it knows is left, the batch is retried. A new leader does
  not count an earlier death that sent no notice, such as `SIGKILL`.
- **Test:** `DefectiveFunctionTest.NewLeaderGivesTheBatchToNoFurtherInstance`, `HangsRaiseAnAlarmDespiteALeaderChangeBeforeTheirNotices`,
  `LeaderThatJoinedAfterTheHangsKeepsTheSuspension` and `NewLeaderIgnoresHangsInBatchesThatHaveCommitted`; on real processes,
  `test_new_leader_keeps_the_suspension_of_a_hang`.
- **Cost:** Protocol version 6. Each probe lists the voters.
