# Instances that a command stops fire ProcessDown for good

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a `reload` that removed a segment, or `down` and `up` after `scale`, a healthy cluster kept the
alert.

**Cause.** Nothing removed their target files.

**Fix.** The supervisor removes the file of each instance that it stops on request, or with the cluster.

**Test.** `metrics_test.test_planned_stops_remove_target_files`.

**Cost.** None.
