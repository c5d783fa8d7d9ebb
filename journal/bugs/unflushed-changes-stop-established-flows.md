# With two failed disks, 16,384 changes stop the established flows

**Found by** an independent model-run test of the system's limits.

**Symptom.** With two of three disks full, 17,000 new leases stopped all packets of a partition. By the code, 513 changes stopped a gateway thread that had been idle or had restarted.

**Cause.** `ReleaseGate` tracked at most 16,384 changes. A frame also waited for the flush if the changes that its edge lacked did not fit one notice.

**Fix.** The gate tracks a million changes. Frames without records carry the first parts of a long notice, within the stream's window.

**Test.** `UnflushedPacketTest.TwentyThousandChangesDelayOnlyTheirSubscribers` and `FlushAnnouncerTest`. The finder's script passes all established packets.

**Cost.** At that limit, a partition's changes take 24 MB in its leader, and an estimated 60 MB in each gateway thread that sends to it. Beyond it all packets wait, as before.
