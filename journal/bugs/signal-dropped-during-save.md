# SIGTERM is dropped while another command saves

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The cluster kept running, and the SIGKILL of a service manager lost a confirmed block. The same happened after a link in `--key-file` was removed.
By reading: a suspended `down` could stop the next cluster without saving.

**Cause.** The supervisor's own `down` waited for neither lock, although only the start lock can be its parent's. It resolved the key's path
again. `down` signalled whichever supervisor had the directory.

**Fix.** It waits for the other save, inherits the open key file, and signals only the supervisor that it found first.
The first version passed the key's resolved path. An independent model-run test showed that `host` then restarted no node once the link's target was replaced.
It also showed a `down` that failed because an interrupted `save` to another directory resumed the cluster. The supervisor now tries three times.

**Test.** `planned_stop_test.test_signal_*` and `SavedStateTest.LateStopLeavesTheNextClusterRunning`.

**Cost.** None.
