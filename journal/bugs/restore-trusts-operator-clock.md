# A restored cluster covered times before its first stamp

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** With a slow clock on the host of `init`, or without the first coverage file, the look-up answered for
  the gap before an outdated restore.
- **Cause:** Coverage began at `restored_at`, which is one host's clock, or at the first line, which can be an
  overdue timer's deadline.
- **Fix:** A generation begins at its first proven stamp time: that of its coverage, an allocation, a store event,
  or an event after the first record. The leader no longer reports a range before a live cluster's first batch.
- **On the way:** A file with nothing but an overdue release still began at that time. The property test's seed 22
  showed it.
- **Test:** `PortLookupTest.RestoredClusterStartsAtItsFirstStamp`, `OverdueReleaseDoesNotCoverTheTimeBeforeARestore`
  and `PortLookupPropertyTest`.
- **Rerun:** The scripts that showed it pass on real processes.
- **Cost:** None.
