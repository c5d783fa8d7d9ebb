# RADIUS Starts of delegated prefixes stop all traffic

**Found by** an independent model-run test of the limits.

**Symptom.** 1,000 Starts of /48s delayed other subscribers by 20 s, and lost over half a million packets.

**Cause.** A release made several group queries for each of 65,536 /64s. With a rule that counts by host, it also sent each shard an operation per /64.

**Fix.** `Table::visit_groups` reads a range of groups through an index of their common prefix, which an instance builds at its first such query.
The IDS sends one `ReleaseHostRange` per shard.

Grouping by subscriber was rejected. The group would depend on the configuration, and a query for one /64 would read all rows of its /48.

**Test.** `GroupRangeTest.MatchesAModelThroughChangesAndDeltas`; `SubscriberRangeTest.ReleaseEndsTheCountsOfEveryNetworkWithOneSharedRow`.

**Cost.** Up to 10 bytes per IPv6 row and prefix length, only with ranges. The IDS has state version 2, and until `upgrade --finalize` it still sends an operation per /64.
