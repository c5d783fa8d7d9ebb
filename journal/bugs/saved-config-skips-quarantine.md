# An outdated restore runs with the set's own quarantine

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A backup that had `restore_quarantine = "0s"` started leases at once, although the file of the restore had the default.

**Cause.** The partitions started with the saved configuration, and packets passed before the reload.

**Fix.** An outdated set starts with the new configuration, and its first record is the reload, as after a power cut.

**Test.** `restore_test.test_outdated_set_starts_with_the_new_configuration`.

**Cost.** None.
