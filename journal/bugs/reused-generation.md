# Two histories of a group get the same generation

**Found by** an independent model-run test of durability.

**Symptom.** After `recover` from old disks, the collector discarded 20 of 20 new records. The image of an abandoned restart won over five confirmed blocks.

**Cause.** The number was one more than what etcd and the visible disks showed.

**Fix.** It also exceeds the collectors' positions, and is at least the controller's time in seconds. No group restarts while fewer store nodes run than it needs for a confirmation.

**Test.** `PowerCutTest.RecoveryFromOldDisksTakesANewGeneration` and `RestartsNoGroupOnOneNode`.

**Cost.** Generations are large numbers with gaps.
