# Two full disks take gigabytes of a gateway's memory

**Found by** an independent model-run test of the limits.

**Symptom.** One thread grew by 2.5 GB in 15 s, against a documented 512 MiB.

**Cause.** Frames that waited for a flush returned their credit, and the thread's limits counted only unstamped bytes.

**Fix.** A frame keeps its credit until its outcome, and a thread retains at most 256 MiB of frames. Half of that is divided equally, so stalled partitions stop no other.
Leaders still report the withheld commits, which gateways of 0.2.0 need.

**Test.** `EdgeClientTest.StampedRecordsCountAgainstTheRetainedBytesUntilTheirOutcomes`.

**Cost.** None.
