# `scale` during `restart --upgrade` fails both commands

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The cluster stayed `degraded`, with two of three instances.

**Cause.** Each command counted the instances that the other was about to stop or use.

**Fix.** `scale` waits for a running `restart`.

**Test.** `restart_test.test_scale_waits_for_a_restart`.

**Cost.** `scale` is refused if the `restart` outlasts its `--timeout`.
