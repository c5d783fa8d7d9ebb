# `resume` marks another host's directory at the same path

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `resume --state-dir` on a second host ended the pause. The first host later restored its outdated set as current.

**Cause.** Any directory with the same path stood for a lost one.

**Fix.** On another host it does so only if no `save` has used it, or if it holds this set. In the reproducer, `resume` now exits
with 2 and the cluster stays paused, so the later steps cannot run.

**Test.** `planned_stop_test.test_resume_refuses_the_directory_of_another_host_at_the_same_path`.

**Cost.** If the first host is lost, the second one's own directory must be moved aside for `resume`.
