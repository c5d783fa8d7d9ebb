# With an old etcd, `set-plan` is lost and `config` prints the old file

**Found by** an independent model-run test of the control plane.

**Symptom.** Before a controller had restored etcd, `config` printed the earlier file, `set-plan` exited 0 and stored
nothing, and `release` refused a valid subscriber.

**Cause.** Only gateways checked etcd's description against a store node. They asked one, and kept the old layout.

**Fix.** Every look-up asks a quorum of the first partition for its revision, and takes a newer description and its
configuration from there. `config` exits with 1 without that quorum. A running gateway follows another cluster only if
that has one, and is not the predecessor of its own.

**Tests.** `etcd_rollback_test.test_commands_use_the_newest_configuration` and
`test_gateway_ignores_an_earlier_cluster_of_which_one_node_is_left`. The original script passes on real processes.

**Cost.** One or two round trips per command, and 1 s while the first partition has no quorum.
