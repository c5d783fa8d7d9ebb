# Saved state is refused if its chain file is no longer valid

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A malformed variable that 8ec9552 had accepted made its state unrestorable, even with the corrected
file.

**Cause.** The groups always started on the saved file, so the new program had to load it.

**Fix.** If its functions do not load, the groups start on the given file. The saved one still supplies the
functions, partitions and pool for the checks; if even those cannot be read, the error names the saved copy.

The first attempt left the saved file's version in the snapshots, so `up` waited for ever. Its test had altered only the
manifest, and passed; the bug's script showed the hang. The snapshots now get the version that the groups start with.

**Test.** `SavedStateTest.RestoresASetWhoseChainFileNoLongerLoads`.

**Cost.** In that case the functions see no reload.
