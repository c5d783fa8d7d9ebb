# A cancelled `drain` prints "safe to stop"

**Found by** an independent model-run test of the control plane.

**Symptom.** A waiting `drain` exited 0 after `drain --cancel`, while the node held seven replicas.

**Cause.** It waited until no node was `draining`, which `in_use` satisfies.

**Fix.** It requires `drained`, and fails once a node is no longer in the list of drained ones. It also waits until
the store nodes keep the drain, and until no leader would obey an earlier command that uses the node.

**Test.** `control_plane_test.test_cancelled_drain_fails`, `ControllerTest.NodeWhoseDrainWasCancelledIsNotSafeToStop`,
`ControllerTest.DrainIsCompleteOnlyOnceTheStoreNodesKeepIt`. The original script passes on real processes.

**Cost.** One more round trip per `drain`, `scale` and `move`.
