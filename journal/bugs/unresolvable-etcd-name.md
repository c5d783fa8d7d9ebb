# One unresolvable etcd name stops every start

**Found by** an independent model-run test of the control plane.

**Symptom.** No process started, and a running gateway stopped following the cluster.

**Cause.** A name that did not resolve counted as bad syntax.

**Fix.** It is skipped with a warning if another resolves. A process keeps the last address of each name.

**Test.** `control_plane_test.test_etcd_name_that_does_not_resolve_is_skipped`. The original script passes on real
processes.

**Cost.** A misspelled name among correct ones is only a warning.
