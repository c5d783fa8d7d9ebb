# A failed `up` marks valid state as outdated

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** On a nearly full disk `up` failed before anything could find the cluster, and the next `up` refused
the state.

**Cause.** Starting the collector and writing the endpoints followed the mark, and could fail.

**Fix.** Only a rename follows the mark. A collector that cannot start is retried, as one that dies, and a failure
to print leaves the cluster running.

**Test.** `SavedStateTest.SetStaysValidIfUpCannotPublishItsEndpoints`.

**Cost.** None.
