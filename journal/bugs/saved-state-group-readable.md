# The owner's group can read saved state, and the owner cannot read root's

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** `down` wrote files with mode 640, and as root it wrote files that the owner's `up` could not open.
Another user's `down` said that no cluster runs, and exited with 0.

**Cause.** Only `up` set a umask, nothing considered the owner, and a lock file that could not be opened counted as
no lock.

**Fix.** `down` and `save` write the local cluster's state privately, and as its owner. `up` restricts an existing
`state/`. A supervisor of another user or PID namespace is an error.

**Test.** `SavedStateTest.SavedStateIsPrivateAndHasSpaceForItsMark`, and `test_owner_restores_what_root_has_saved`
and `test_another_user_can_neither_control_nor_read` in `local_access_test`.

**Cost.** None.
