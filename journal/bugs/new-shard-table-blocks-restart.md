# A restart from disks never ends with a build that adds a shard table

**Found by** the check that crashes a cluster of 0.2.0, and starts it with this release.

**Symptom.** Every group stayed in "electing a leader", and no store node joined.

**Cause.** A store node joins only once the spec has its tables. The controller added tables only to a confirmed spec,
and the confirmation needs a quorum of joined nodes.

**Fix.** The controller also adds the tables of a node that has yet to join and is the voter of an origin. An origin
names incarnations, so the spec was current when that node ran.

**Test.** `protocol_upgrade_test.test_program_with_a_new_shard_table_restarts_from_the_disks`.

**Cost.** One more revision in such a restart.
