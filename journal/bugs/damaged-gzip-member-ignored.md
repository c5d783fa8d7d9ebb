# A damaged gzip member silently ends a capture

**Found by** an independent model-run test of the clients.

**Symptom.** If the first bytes of a later member were damaged, the replay ended there with no error.

**Cause.** Anything after a member that lacked the gzip magic number counted as padding.

**Fix.** Only zeros count as padding.

**Test.** `CaptureTest.ReadsGzipWithSeveralMembersOrWithoutItsEnd`.

**Cost.** None.
