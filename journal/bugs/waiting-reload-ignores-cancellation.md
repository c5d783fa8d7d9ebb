# Reloading the old file did not cancel a reload that waited for `restart`

- **Found by:** an independent model-run test of b8a6754.
- **Symptom:** A reload of the old file exited with 0. Then the earlier, waiting reload removed the IDS.
- **Cause:** A regression of b8a6754. The controller did not know the waiting reload, and the later one left the version unchanged.
- **Fix:** A waiting reload has a marker file in the cluster directory. A reload of another version removes it, which cancels the wait.
  The marker is locked while its request is sent, so the controller gets the two requests in order.
- **Test:** `restart_test.test_chain_change_waits_for_a_restart_unless_the_old_file_cancels_it`.
- **Cost:** The empty marker stays until a reload of another version. A reload with `--etcd` cancels no such wait.
