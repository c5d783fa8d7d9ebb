# `backup` never ended while the first etcd member hung

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A backup of 7 s timed out after 90 s.

**Cause.** Each second, the fetching thread created a client of etcd, which started at the first member and waited 2 s. A leader abandons a snapshot after 2 s. A hung controller had the same effect.

**Fix.** The check for concurrent changes has its own thread and keeps its client. Only the last check needs an answer. Every new `EtcdClient` also starts with a member that has not failed in this process, which repairs the API's and the metrics' short-lived clients too.

**Test.** `backup_test.test_groups_are_read_while_the_controller_hangs`.

**Cost.** Without a controller, a backup now waits for its `--timeout` instead of failing after 10 s.
