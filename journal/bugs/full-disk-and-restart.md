# One full disk and one node's restart stop all traffic

**Found by** an independent model-run test of durability.

**Symptom.** Three nodes ran and two disks worked, but no packet left.

**Cause.** The entry that adds the restarted node needed a quorum of the old voters' disks, and the node's flushes did not count for its predecessor.

**Fix.** A quorum counts directories, whichever process holds them. A spare replaces a node whose disk has not worked for 10 s.

**Test.** `PowerCutTest.RestartedNodeReplacesItsPredecessorWhileAnotherDiskIsFull` and `SpareReplacesANodeWhoseDiskStaysFull`.

**Cost.** A field of protocol 8.
