# A listener hung after `down` and `up`

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** It neither answered nor exited.
- **Cause:** It kept the first etcd endpoints, and `up` chooses new ports.
- **Fix:** Its watcher reads them again, as those of the gateway and the collector do.
- **Test:** `test_listener_follows_a_local_cluster_through_down_and_up`.
- **Rerun:** The script passes.
- **Cost:** None.
