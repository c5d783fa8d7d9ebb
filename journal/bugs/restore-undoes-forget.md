# A restore undid a `gateway forget` that followed the save

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The command exited with 0, and the restored cluster waited for that gateway. `scale` was undone in the same way.

**Cause.** The set of a pause is written once, and has the gateways and the instance counts.

**Fix.** Both commands are refused during a pause. `gateway forget` checks every status that it reads, so a `save` that starts meanwhile fails it too.

**Test.** `planned_stop_test.test_changes_that_the_restore_would_undo_are_refused_during_the_pause`.

**Cost.** None.
