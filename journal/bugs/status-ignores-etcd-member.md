# `status` was `healthy` with an etcd member lost

**Found by** an independent model-run test of plain use.

**Symptom.** Nothing showed that the next failure would stop all changes, and no page said how to replace the server: its etcd exited with "member has already been bootstrapped".

**Cause.** Every client moves to another member in silence.

**Fix.** Each controller reads a key from each member every 2 s. One that accepts no connection for 3 s, or gives no answer for 30 s, is a problem and raises an alert. A check in the command itself would delay each `status` by a timeout, and give no metric. `docs/deployment.md` has the replacement.

**Test.** `etcd_failure_test.test_control_plane_survives_a_killed_etcd_leader`; `FirstDeployment` follows the page.

**Cost.** It needs protocol 8.
