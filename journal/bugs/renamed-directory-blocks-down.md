# A local cluster cannot be saved after a directory was renamed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `up --cluster-dir ../cluster` ran in a directory that was later renamed. Every command failed in the TLS handshake,
and `down` advised a stop without saving.

**Cause.** etcd reads its certificate at each handshake, and had a path that led through the working directory.

**Fix.** The cluster directory's path is resolved once. If that directory itself has moved, `down` says where it must return.
The reproducer passes.

**Test.** `planned_stop_test.test_down_saves_after_the_working_directory_of_up_was_renamed` and
`test_down_names_the_old_path_of_a_renamed_cluster_directory`.

**What failed.** 51d6ecf resolved only each `..`, so that a link's target could be renamed. An independent model-run test showed
that a link could then not be changed, and that SIGTERM could stop another cluster behind it. That is worse, so links are resolved again
(`test_down_saves_after_a_link_of_up_was_removed`).

**Cost.** Commands print the resolved path.

**Open.** After a link's target is renamed, `down` refuses to save until it is back. 2b51db1 saved then.
`MovedDirectoryKnownIssueTest` shows it.
