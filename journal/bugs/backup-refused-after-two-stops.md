# `backup` refused its own directory after two planned stops

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Exit status 2, "holds set ... of another cluster", from every later backup.

**Cause.** Each restore has a new cluster ID, and the layout names only the last predecessor.

**Fix.** A restore inherits the random seed, so no format changes: a backup is replaced if it has the cluster's seed and precedes its restore. The second condition keeps a test copy of a cluster from replacing the original's later backups.

**Test.** `backup_test.test_directory_belongs_to_the_descendants_of_its_cluster`.

**Cost.** None.
