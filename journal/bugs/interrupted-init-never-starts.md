# An interrupted `init --state-dir` leaves a cluster that never starts

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** Every group waited for the dead command's snapshots, and a second `init` was refused.

**Cause.** The groups' origins named that process as their only source.

**Fix.** `init` with the same set and file takes over as the source, or only waits if no group needs one.

**Test.** `restore_test.test_second_init_completes_an_interrupted_one`.

**Cost.** None.
