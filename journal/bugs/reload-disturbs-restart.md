# A reload that changed the segments disturbed a running `restart`

- **Found by:** an independent model-run test of overlapping commands.
- **Symptom:** `restart` started a removed instance again and timed out. `restart --upgrade` could leave an added segment on the old build.
- **Cause:** `restart` lists the processes and segments once, and only `scale` waited for it.
- **Fix:** Such a reload shares the lock of `restart` until the controller has its request. A later `restart` waits for the pending reload.
- **Test:** `restart_test.test_scale_and_a_chain_change_wait_for_a_restart`.
- **Cost:** The wait counts toward the reload's `--timeout`. A reload with `--etcd` takes no lock.
