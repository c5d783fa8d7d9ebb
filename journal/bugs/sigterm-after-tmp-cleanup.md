# After a cleanup of the temporary directory, SIGTERM saves nothing

**Found by** two independent model-run tests, of restores and across modules.

**Symptom.** `up --foreground` could not open `down.log`, kept running, and lost its state to the service manager's
SIGKILL.

**Cause.** The log was in an empty temporary directory that was first used at the signal. etcd's data is in a
temporary directory too, and `down` needs etcd.

**Fix.** The log is in the cluster's `logs/`. etcd's directory holds the lock that systemd-tmpfiles respects.
For any other cleaner, or any other death, `down` makes the supervisor start etcd and the controllers again; the
store nodes have the description. Moving etcd's data to the cluster's directory was rejected: events can fill that
disk, which would end etcd.

**Test.** `SavedStateTest.SavesOnAnInterruptAfterTheTemporaryDirectoryAndEtcdAreGone`.

**Cost.** None.
