# Balancing moves partitions to a set with an overloaded follower

**Found by** a model-run review of the tests' history.

**Symptom.** Not seen in a cluster. 18a4b5f deleted the rule and its test.

**Cause.** The balancer looked only at the new leader, although every member of its set gets the partition.

**Fix.** A partition enters another set only if all its members are less busy than the source.

**Test.** `ChooseExchangesTest.AddsNoItemToASetWithAnOverloadedFollower` is back.

**Cost.** Some imbalances stay until that follower is relieved.
