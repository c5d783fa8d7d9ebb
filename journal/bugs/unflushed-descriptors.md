# Writeback errors and two directory entries can be lost

**Found by** an independent model-run test of plain use, by reading.

**Symptom.** None was seen.

**Cause.** `DataDirectory` closed a file between a write and its flush, and Linux forgets the error of an evicted inode. `keygen` and the kept programs did not sync their directories.

**Fix.** A file stays open until its flush, and both directories are synced.

**Test.** `FrameFileTest.KeepsAFileOpenFromAWriteToTheNextFlush`. The two syncs have none.

**Cost.** One descriptor for each group of a node.
