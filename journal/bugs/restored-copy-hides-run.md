# After the restore of a copy, the lost run counts as a planned stop

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `down`, a backup, `up`, the loss of the directory, and `up` from the backup: look-ups in the lost run named the earlier holder, or nobody.

**Cause.** The marks of a consumed set were lost with the directory, so the copy looked unused.

**Fix.** `origin` records the manifest's inode and change time, which no copy has. Any other set is restored as possibly outdated.
An independent model-run test then found that two saves of one pause were both originals; now neither is, if they ran on one host.
Two cases stay **open**, because their files are byte for byte those of a longer planned stop: a disk snapshot, and the restore of
the original after a run from a copy whose events are all lost. A later save on another host is such a copy, because it cannot reach the
first directory. Refusing it would lose the state if the first host has failed, so it only warns.

**Test.** `port_lookup_test.test_run_after_a_backup_of_the_cluster_directory_is_unknown`,
`SavedStateKnownIssueTest.SaveOnAnotherHostMakesTheFirstSetACopy`, and
`PortLookupKnownIssueTest.RunThatADiskSnapshotUndidIsUnknown`.

**Cost.** Look-ups that include the stop exit with 3 after the restore of a copy or of a released set.
