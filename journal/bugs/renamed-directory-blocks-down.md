# A local cluster cannot be saved after a directory was renamed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `up --cluster-dir ../cluster` ran in a directory that was later renamed. Every command failed in the TLS handshake,
and `down` advised a stop without saving.

**Cause.** etcd reads its certificate at each handshake, and had a path that led through the working directory.

**Fix.** Each `..` of the cluster directory's path is resolved once. If that directory itself has moved, `down` says where it must return.
The reproducer passes.

**Test.** `planned_stop_test.test_down_saves_after_the_working_directory_of_up_was_renamed` and
`test_down_names_the_old_path_of_a_renamed_cluster_directory`.

**What failed.** 3b56ddc resolved links too, so a link's target could no longer be renamed. An independent model-run test found
that (`test_down_saves_after_the_target_of_a_link_was_renamed`).

**Cost.** None.
