# A group restarts on the one full disk

**Found by** an independent model-run test of durability.

**Symptom.** A third of the groups stayed down after a power cut.

**Cause.** The choice of the origin ignored the disks, and nothing ended an origin that could not flush. A failed write of `holders` was neither reported nor repeated.

**Fix.** The controller prefers working disks, and abandons an origin whose disk fails or whose node is silent. The write of `holders` is repeated, and its failure is an alarm.

**Test.** `PowerCutTest.RestartsWhileAnyOneDiskIsFull` and `AbandonsAnOriginWhoseDiskHangs`; `NodeDiskTest.CountsAsFailedUntilItHasRegisteredItsHolder`.

**Cost.** A survivor on a failed disk loses its flows, because the group restarts from another disk.
