# An interrupted or failed save leaves the cluster paused, silently

**Found by** two independent model-run tests, of restores and of the control plane.

**Symptom.** Ctrl-C on `down` stopped all traffic without a message. So did a `save` whose pause etcd stored only
after the timeout.

**Cause.** The pause was undone only on an exception, and for the revision of a status that could precede it.

**Fix.** From the pause on, a signal becomes an exception. The undo first sends an empty change, which the
controller accepts only when it has stored the earlier one, and then reads the status. A save that fails in an
earlier pause says that the pause remains.

**Test.** `SavedStateTest.InterruptedDownResumes`, and `save_failure_test` for the late pause.

**Cost.** After Ctrl-C the command can take 10 s to end.
