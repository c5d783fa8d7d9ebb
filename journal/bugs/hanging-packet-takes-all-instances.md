# One hanging packet hung all instances

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** Despite the suspension, six instances hung within 10 s, and all partitions stopped.
- **Cause:** A suspension ends after 100 ms, 200 ms and so on, because every partition of a failed instance is a suspect. Each retry hung
  another instance, and nothing restarts a process that hangs.
- **Fix:** A `HangNotice` names the partition whose batch is running, and counts only against that one. After the alarm, its leader
  dispatches nothing while those notices continue.
- **Remaining:** A new leader tries two more instances (`HangingBatchKnownIssueTest`). Retries still follow a crash, or a hang with blocked UDP.
- **Test:** `DefectiveFunctionTest.HangingPacketCostsOnlyTwoInstancesIfNoneRestarts`.
- **Rerun:** Two of six instances hang, and one of six partitions stops.
- **Cost:** `HangNotice` has one more field. The partition stays suspended until the hung processes answer or are ended.
- **Attempt for new leaders:** Leaders told instances the partition's members, notices went to all members, and a new leader kept a logged
  suspension while they arrived. Only two instances then hung after kills, pauses and drains. It is not merged, because its timing makes
  `UpgradeTest.HaltEndsAlthoughTheOldInstanceWasUnassigned` fail: both builds halt at one batch. Without it, 4 of 30 other seeds fail that assertion too.
