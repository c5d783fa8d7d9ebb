# A standby collector outlived its cluster

- **Found by:** an independent model-run test of the event archive, by reading.
- **Symptom:** After `down` and `up`, it neither collected nor exited.
- **Cause:** It kept the first etcd endpoints, and `up` chooses new ports.
- **Fix:** It reads them again for each look-up of the cluster, and exits when that is another one.
- **Test:** `event_command_test.test_standby_collector_exits_when_the_cluster_is_replaced`.
- **Rerun:** There was no script; the test runs real processes.
- **Cost:** None.
