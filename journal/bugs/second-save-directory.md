# A second directory of one pause escapes the mark

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a restore from the first directory, the second restored as current, and port blocks got second holders.

**Cause.** A restore marks only its own directory.

**Fix.** `init` reads the descriptions on the store nodes' disks, and marks the set if one is of a later pause or of a descendant. With empty disks nothing can tell, as for any copy.

**Test.** `restore_test.test_copy_is_outdated_once_the_disks_show_a_later_cluster`.

**Cost.** `init` waits up to 1 s for a silent store node.
