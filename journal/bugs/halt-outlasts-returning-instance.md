# A halt outlasted the return of an unassigned old instance

**Found by** an independent model-run test of 24e704c.

**Symptom.** The last old host of seven returned after a cut of 4 to 6 s, and a partition stayed halted.

**Cause.** The controller had replaced the old instance in the assignment, and a leader tries only assigned instances.

**Fix.** A halted partition gets an instance of each build that runs its segment.

**Test.** `UpgradeTest.HaltEndsAlthoughTheOldInstanceWasUnassigned`.
