# `resume` exits with 0 while the cluster is paused

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `resume` succeeded although no partition had resumed. If the controller then died, traffic stayed
stopped.

**Cause.** It waited only until the controller had stored the request.

**Fix.** It waits until every partition has logged the revision, also when it is repeated. It fails if a partition
is lost, or if another pause has begun.

**Test.** `planned_stop_test.test_resume_returns_after_the_partitions_have_resumed`.

**Cost.** The status has one more field. `resume` takes one report interval longer.
