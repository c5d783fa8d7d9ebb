# A table that a rolling upgrade appended escapes every layout check

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A later build with another table of that size read its rows as its own. A rollback's `up` hung.

**Cause.** The cluster's description, and so each manifest, kept the layouts of `init`.

**Fix.** A node whose program has more tables than the description neither joins nor loads. It reports them, the
controller stores them, and the node starts when the command has them. Storing them afterwards was rejected,
because rows could then be written while etcd is down.

**Test.** `upgrade_test.test_table_that_an_upgrade_appended_is_checked_later`.

**Cost.** The first instance of such a build loads its configuration twice. From then on, builds without the table
are refused.
