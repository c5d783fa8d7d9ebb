# A prefix that returns after a planned stop skips its rest

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A prefix was removed, the cluster was saved and restored, and the prefix returned at another index. About 55 blocks had a second holder within 14 s.

**Cause.** The removed ranges were only in the controller's description. The resting blocks stayed in partitions that no longer owned their addresses.

**Fix.** The bundle lists them, like the removed IPv6 prefixes, so a saved set has them without a new format. A restore into another number of partitions puts the blocks of a removed address in the partition of that address modulo the count, and lists that.

**Test.** `RemovedPublicPrefixesTest`, and `RepartitionTest.LeaseOfARemovedPrefixIsInThePartitionOfItsReturn`.

**Cost.** After the removal of a public prefix, a file has another configuration version than in a new cluster. A removal by 0.2.0 is not listed.
