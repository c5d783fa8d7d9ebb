# `status` gets no answer while the only controller is cut from etcd

**Found by** an earlier model-run check of the promises.

**Symptom.** `status` said that no controller runs, while that one still repaired the cluster.

**Cause.** Commands found it only by its lease.

**Fix.** etcd also keeps the last elected controller without a lease. `status` asks that one, and reports the missing
election as a problem.

**Test.** `control_plane_test.test_status_comes_from_a_controller_that_has_lost_etcd`.

**Cost.** While no controller runs, each attempt of `status` can take 0.5 s more.
