# A local cluster cannot be saved after a directory was renamed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `up --cluster-dir ../cluster` ran in a directory that was later renamed. Every command failed in the TLS handshake,
and `down` advised a stop without saving.

**Cause.** etcd reads its certificate at each handshake, and had a path that led through the working directory.

**Fix.** The cluster directory's path is resolved once. The supervisor, the collector, etcd and its clients then reach the directory through an open
descriptor, so it can be renamed too. The reproducer passes. After a rename during its own save, `down` exited with 0 and left the
cluster paused. It now fails and names the new path.

**Test.** `planned_stop_test.test_down_saves_after_the_working_directory_of_up_was_renamed`,
`test_signal_saves_after_the_cluster_directory_was_renamed` and `MovedDirectoryTest`.

**What failed.** 51d6ecf resolved only each `..`, so that a link's target could be renamed. An independent model-run test showed
that a link could then not be changed, and that SIGTERM could stop another cluster behind it. That is worse, so links are resolved again
(`test_down_saves_after_a_link_of_up_was_removed`).

**Cost.** Commands print the resolved path. The command lines and errors of etcd and the collector name files under `/proc/self/fd`.
