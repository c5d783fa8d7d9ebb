# `down` and `restart` time out after a killed `reload` that adds a segment

**Found by** an independent model-run test of the core.

**Symptom.** Both waited for the reload, which waited for instances that nobody started.

**Cause.** Only `reload` started a local cluster's new instances.

**Fix.** `down` and `restart` start them too.

**Test.** `restart_test.test_down_completes_a_reload_that_has_not_started_its_instances`.

**Cost.** None.
