# `restart` kills a process that it cannot start again

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** After `restart --upgrade` and a `mv` of that program, the next `restart` killed the only controller
for good.

**Cause.** The supervisor kept the program's path.

**Fix.** It opens the file at the upgrade, and executes that descriptor, for `down` on SIGTERM too.

**Test.** `restart_test.test_restart_needs_no_path_of_the_upgraded_program`.

**Cost.** None.
