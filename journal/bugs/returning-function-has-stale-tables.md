# A function that returns after an upgrade corrupts its state

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An upgrade appended a table. One reload removed the function, and the next returned to the earlier file.
No restarted instance could load a partition, and saved sets were corrupt.

**Cause.** Instances keep four loaded versions, each bound to the table indexes of its time. The added function got
new indexes, but the file had its old version, so nothing was loaded.

**Fix.** A reload that adds a function gets a version that the cluster has never had: a hidden file of its bundle
holds the spec's revision. A repeated command takes that file from the pending reload. Eviction on the instance was
rejected, because a paused instance misses both reloads. Reporting each binding needs protocol 8, and would not
protect instances of 0.2.0. Hashing the layouts instead of the revision fails if an instance extends them and the
reload is then cancelled.

**Test.** `protocol_upgrade_test.test_function_that_returns_after_an_upgrade_uses_its_new_table_indexes`.

**Cost.** Such a reload loads every function again, and its version differs from that of the file alone.
