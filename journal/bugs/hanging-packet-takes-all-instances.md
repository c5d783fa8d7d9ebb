# One hanging packet hung all instances

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** Despite the suspension, six instances hung within 10 s, and all partitions stopped.
- **Cause:** A suspension ends after 100 ms, 200 ms and so on, because every partition of a failed instance is a suspect. Each retry hung
  another instance, and nothing restarts a process that hangs.
- **Fix:** A `HangNotice` names the partition whose batch is running, and counts only against that one. After the alarm, its leader
  dispatches nothing while those notices continue.
- **Remaining:** Retries still follow a crash, or a hang with blocked UDP. [New leaders](leader-change-loses-crash-count.md) have their own fix.
- **Test:** `DefectiveFunctionTest.HangingPacketCostsOnlyTwoInstancesIfNoneRestarts`.
- **Rerun:** Two of six instances hang, and one of six partitions stops.
- **Cost:** `HangNotice` has one more field. The partition stays suspended until the hung processes answer or are ended.
