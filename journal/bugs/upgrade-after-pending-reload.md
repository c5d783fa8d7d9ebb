# `restart --upgrade` after an interrupted `reload` uses the old chain

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It exited with 0 and left an added segment on the old build, or with 2 for a removed one.

**Cause.** It waited for the reload, and then used the status from before the wait.

**Fix.** It uses the status that ended the wait.

**Test.** `restart_test.test_upgrade_uses_the_chain_of_a_reload_that_it_waited_for`.

**Cost.** None.
