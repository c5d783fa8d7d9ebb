# `resume --state-dir` refuses a directory that moved to another file system

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The documented step for a moved directory exited with 2, and the cluster stayed paused.

**Cause.** A directory's ID includes an inode, which such a move changes.

**Fix.** On the host of the save, the named directory also counts if it has the pause's set and the old path has
none.

**Test.** `planned_stop_test.test_resume_accepts_a_directory_that_moved_to_another_file_system`.

**Cost.** None.
