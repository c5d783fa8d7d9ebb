# A listener hung after `down` and `up`

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** It neither answered nor exited.
- **Cause:** It kept the first etcd endpoints, and `up` chooses new ports.
- **Fix:** Its watcher reads them again, as those of the gateway and the collector do. It then finds another
  cluster, and exits with status 1.
- **Test:** `test_listener_exits_after_down_and_up`.
- **Rerun:** The script passes.
- **Cost:** None.
