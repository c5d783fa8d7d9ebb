# A local cluster's `save --state-dir` writes files that the group can read

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The files had mode 640.

**Cause.** Only the default directory got the umask.

**Fix.** Every save of a local cluster sets it.

**Test.** `planned_stop_test.test_save_in_another_directory_is_private`.

**Cost.** None.
