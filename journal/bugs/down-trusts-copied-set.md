# `down` takes a copy of an earlier set for the current state

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `save --state-dir DIR`, a copy of DIR to `state/`, and `resume`, `down` said that it had saved,
and lost every later change.

**Cause.** `down` took any unmarked set of the cluster as current, without asking the cluster. A copy escapes the
mark. `save` also confirmed a copy of the current set without telling the controller, so `resume` did not mark it.

**Fix.** Only the cluster's pause revision makes a set current. A save marks an earlier set that it finds, and adds
a directory with a copy of the current one to the pause.

**Test.** `test_down_replaces_a_copy_of_an_earlier_set` and `test_resume_marks_a_copy_that_save_has_confirmed` in
`planned_stop_test`.

**Cost.** `down` after `save` needs a controller, which it starts if necessary. Otherwise it advises SIGQUIT, which
keeps the set.
