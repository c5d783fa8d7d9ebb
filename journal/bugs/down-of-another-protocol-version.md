# `down` names a false cause for a cluster with another protocol version

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a running cluster of 2b51db1, it said that the supervisor did not answer, and advised discarding the
state.

**Cause.** A peer with another version closes the connection, which looks like silence.

**Fix.** The `endpoints` file has the version. `down` refuses at once, and names SIGTERM, on which the supervisor
saves with its own program.

**Test.** `planned_stop_test.test_down_names_another_protocol_version`.

**Cost.** None.
