# Commands give up after 6 s without a controller, whatever `--timeout` says

**Found by** an independent model-run test of the core.

**Symptom.** `reload --timeout 60s` failed 6 s into an outage of etcd.

**Cause.** The first status had a short timeout of its own.

**Fix.** That applies only without `--timeout`.

**Test.** `planned_stop_test.test_explicit_timeout_covers_the_wait_for_a_controller`.

**Cost.** None.
