# An interrupted restore loses the owners of addresses

**Found by** an independent model-run test of durability, and one of the operator's tools.

**Symptom.** A repeated `init --state-dir` erased every owner. A crash during or soon after a restore left neither a current set nor a usable image.

**Cause.** The set was marked before any group existed, and the second `init` took that mark for an outdated set. A partition's image was incomplete until its first batch.

**Fix.** [Prepare, then activate](../prepare-then-activate.md).

**Test.** `CrashPointTest`, and `restore_test.test_second_init_completes_an_interrupted_one`.

**Cost.** `init` waits for a flush of every group, and for one more write to etcd.
