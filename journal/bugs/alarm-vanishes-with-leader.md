# The alarm of a halt or a suspension vanished with its leader

- **Found by:** reading the code.
- **Symptom:** After a leader change, `status` had no alarm until instances had crashed again.
- **Cause:** Only the leader knew it.
- **Fix:** The leader logs the alarm, and every leader reports it until its batch commits. The backoff is not
  replicated, so a new leader tries the batch again at once.
- **Test:** `DefectiveFunctionTest.AlarmOutlivesTheLeaderThatRaisedIt`.
- **Rerun:** There is no script.
- **Cost:** A new kind of log entry.
