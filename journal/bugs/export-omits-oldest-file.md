# The export omits a removed oldest file that the other collector has

**Found by** an independent model-run test of the export, with random selections and removed files.

**Symptom.** After the sender's oldest files were moved away, an earlier `since` sent only the later records.

**Cause.** `ArchiveTail::find_holes` knew only the gaps between two ranges, so nothing was requested before the first.

**Fix.** The part of a log before its first available range is requested too, unless it precedes `since` or the retention.

**Limits.** `status` does not report that part if no peer has it, because an archive may begin later than its log. A generation of which the sender has no file is not requested.

**Test.** `ArchiveTailTest.RemovedOldestFileIsCopiedFromThePeerUnlessItIsTooOld`.
