# `drain RACK` skips a silent node

**Found by** an independent model-run test of the control plane.

**Symptom.** A node that was silent at the start returned to service, and `drain` exited 0. Stopping the rack lost two
groups.

**Cause.** The command resolved the domain once, to its live nodes.

**Fix.** It includes silent nodes, and resolves the names again in each status.

**Test.** `control_plane_test.test_drain_of_a_domain_includes_its_silent_node`. The original script passes on real
processes.

**Cost.** A node that restarts while `drain` waits is drained too.
