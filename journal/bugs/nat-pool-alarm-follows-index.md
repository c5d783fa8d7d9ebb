# Reordering or removing pools repeats and misnames `nat_pool` events

**Found by** an independent model-run test of the NAT, from reading.

**Symptom.** After such a reload, a pool that was never full got `clear`, and the full one a second `raise`.

**Cause.** The alarm's rows had the pool's index as their key.

**Fix.** The key is a hash of the pool's name. The shard's operation has 8 bits for it, so of two names with one hash the later takes the next key, and can still move when the other is added or removed.

**Test.** `NamedPoolTest.AlarmFollowsItsPoolWhenThePoolsAreReordered`.

**Cost.** An alarm of a named pool that is raised during the upgrade from 0.2.0 is raised once more.
