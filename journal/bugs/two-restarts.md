# Two overlapping `restart` commands destroy every majority

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** Both saw `healthy`, and killed different store nodes at once: 7 of 32 overlaps.

**Cause.** Nothing ordered the health check and the kill of two commands.

**Fix.** `restart` holds a lock in the cluster's directory. A lock alone was not enough: after a killed command,
the next could read a `healthy` from before the last kill. So the health check also requires that the controller
knows of every process that the supervisor has seen end.

**Test.** `restart_test.test_second_restart_is_refused_and_then_completes_a_killed_one`.

**Cost.** None.
