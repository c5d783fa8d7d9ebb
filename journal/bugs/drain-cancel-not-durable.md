# `drain --cancel` is confirmed before any store node has it

**Found by** an independent model-run test of the core.

**Symptom.** After a cut of the controller and the loss of etcd's disk, the rack was drained again.

**Cause.** The command returned once etcd had the change.

**Fix.** It waits until the store nodes have it, as `drain`, `scale`, `move` and `reload` do.

**Test.** `control_plane_test.test_cancelled_drain_fails`.

**Cost.** Without a majority of the store nodes the command times out, and the cancellation continues.
