# An empty `recover` hid one collector's files

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** A lease that one directory had whole gave status 3 together with another.
- **Cause:** The other collector's range led from its old cursor into the new generation. It was merged first, and
  the older generation was then skipped.
- **Fix:** Files are split at each `partition_recovered`, and each generation has its own history.
- **Test:** `PortLookupTest.EmptyRecoveryKeepsWhatAnotherCollectorHas` and `PortLookupPropertyTest`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** None.
