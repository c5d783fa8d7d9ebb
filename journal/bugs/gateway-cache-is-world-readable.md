# The gateway's cache is readable by other users

**Found by** the regression case `saved_state_group_readable.py`.

**Symptom.** `gateway-cluster`, which has the store nodes' addresses, had mode 644 in a cluster directory whose other files are private.

**Cause.** The gateway wrote it with the caller's umask.

**Fix.** `ClusterCache::save_access` sets mode 600.

**Test.** `gateway_test.test_gateway_restarts_while_etcd_is_down`.
