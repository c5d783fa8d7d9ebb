# A second cluster's files turned a gap into "nobody"

- **Found by:** an independent model-run test of the core.
- **Symptom:** With the directories of two clusters, a time that only the one with another pool covered gave status
  1.
- **Cause:** Any cluster's lifetime counted as coverage.
- **Fix:** Clusters are grouped by their restores and collectors. Only groups with an event of the address count; if
  there is none, every group must cover the time.
- **Test:** `PortLookupTest.UnconnectedClusterProvesNothingAboutAnotherPool`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** A new cluster with new directories gives status 3 for an address that only its predecessor has used. The
  files record no pools, so an address that moves between two running clusters can still hide a gap.
