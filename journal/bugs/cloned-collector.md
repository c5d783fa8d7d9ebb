# A collector on a copy of the other's directory counts as that one

**Found by** an independent model-run test of the archive and its connectors.

**Symptom.** `status` never named it while it was down, and it never copied the 100 records that it had missed.

**Cause.** The checkpoint holds the ID, and a partition kept one file server for each ID.

**Fix.** A leader that sees one ID's requests alternate between two file servers lists both, and reports it. Their file exchange carries the ID, and the higher file server takes a new one.
A new ID after each change of host name or path was the alternative. It makes a moved directory, or a container's restart, a second collector that is down for good, and misses existing copies.

**Test.** `CollectorSetTest.TwoProcessesWithOneId*`, `FileExchangeTest.OneOfTwoCollectorsWithOneIdReplacesIt` and `export_test.test_copied_collector_*`.

**Cost.** A field of protocol 8. Before that, the two exchange files and `status` reports them.
