# A reload that changed the segments disturbed a running `restart`

- **Found by:** an independent model-run test of overlapping commands.
- **Symptom:** `restart` started a removed instance again and timed out. `restart --upgrade` could leave an added segment on the old build.
- **Cause:** `restart` lists the processes and segments once, and only `scale` waited for it.
- **Fix:** Such a reload shares the lock of `restart` until the controller has its request. A later `restart` waits for the pending reload.
- **Test:** `restart_test.test_chain_change_waits_for_a_restart_unless_the_old_file_cancels_it`.
- **Cost:** The wait counts toward the reload's `--timeout`. A reload with `--etcd` takes no lock.
