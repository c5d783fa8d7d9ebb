# A paused leader took its own pause for the gateway's silence

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** After a pause of 33 s, 29 to 43 committed packets were `lost_in_cluster`.
- **Cause:** The first poll after the pause preceded all input, and compared the time of the last frame with the
  present. Only `PeerMonitor` subtracted local stalls; snapshot offers, the collector timeout, crash suspects and cache
  retention had the same mistake.
- **Fix:** `PauseFilter` removes all but 500 ms of each pause from the one time that a store node's or an instance's
  timeouts use. Only the wall clock's measurement sees the unfiltered time.
- **Test:** `LongDelayTest.PausedLeaderKeepsTheOutcomesOfItsEdges`.
- **Rerun:** The script passes.
- **Cost:** A resumed instance frees abandoned caches up to 20 s later.
