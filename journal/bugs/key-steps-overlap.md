# `key cancel` and `key activate` both succeeded if they overlapped

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The host that cancelled was cut off, without `--force`.

**Cause.** Each command's survey preceded the other's write.

**Fix.** `KeyStepLock`: a command writes a leased key to etcd, lists the others, and backs off if one belongs to another step. It keeps the key until its host's processes have read the file. Hosts that run the same step share the lock, because a mutex would make hundreds of them time out.

**Test.** `control_plane_test.test_one_of_two_opposite_key_steps_is_refused`.

**Cost.** After a killed command, another step waits up to 20 s. The commands of 0.2.0 take no lock.
