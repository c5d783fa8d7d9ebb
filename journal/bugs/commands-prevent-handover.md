# Finished commands counted as clients

- **Found by:** a model-run code review, and an independent model-run test of the replication core.
- **Symptom:** At 20 commands per second, a leader did not hand over for 9 to 15 s after its link to the gateway failed.
  With one replica, 4,096 commands locked out new edges for up to 30 s.
- **Cause:** Each command's session counted as an edge for 60 s, and the newest always counted for the leader alone. At
  the limit of edges, new ones were ignored.
- **Fix:** Only sessions with packets count, and any edge that waits. At the limit, the oldest edge without outstanding
  records gives way. The replicated sessions now also evict such an edge first; before, the oldest lost its outcomes.
- **Test:** `EdgeSessionTest.CommandsDoNotPreventAHandover`, `EdgeSessionTest.FinishedCommandsDoNotLockOutAnEdge`,
  `PartitionStateTest.ForgetsAnEdgeWithoutOutstandingOutcomesFirst`.
- **Rerun:** Both scripts pass.
- **Cost:** One byte per run in the log. A planned transfer no longer checks the link to an idle RADIUS listener.
