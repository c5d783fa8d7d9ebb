# Commands with `--etcd` skip a local cluster's locks

**Found by** an independent model-run test of the operator's commands at 122c68b.

- **Symptom:** A rollback through `--etcd` exited 0, and the reload that waited for `restart` then deleted confirmed plans. `save --etcd` wrote files with mode 640.
- **Cause:** Only a command without `--etcd` counted as local.
- **Fix:** `find_local_directory` also finds the directory by etcd's address, for the locks of `reload` and `scale` and the wait for the collector in `save`. `save` always sets the umask.
- **Tests:** `restart_test.test_commands_with_the_etcd_flag*` and `local_access_test.test_save_through_etcd*`. Both failed on 122c68b.
- **Cost:** A backup of a cluster on several hosts must run as the user who ran `save`, or as root.
