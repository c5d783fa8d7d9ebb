# An interrupted `restart` blocks every later one

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A node stayed drained, so the cluster never became healthy, for which the next `restart` waited.

**Cause.** Only the command's process knew that it had drained the node.

**Fix.** It records each drain in its lock file first, and the next `restart` cancels those. An operator's own
drains stay.

**Test.** `restart_test.test_second_restart_is_refused_and_then_completes_a_killed_one`.

**Cost.** None.
