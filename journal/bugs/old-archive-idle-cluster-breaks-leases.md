# An idle cluster of 8ec9552 cut every lease

- **Found by:** an independent model-run test of restores.
- **Symptom:** After `down`, `up` and `down` with 8ec9552, live leases gave status 3.
- **Cause:** A cluster without an event in the partition got no history.
- **Fix:** Such a file reaches from the restore to the next save, also without events.
- **Test:** `PortLookupTest.Format1LeaseContinuesThroughAClusterWithoutEvents`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** None.
