# A gateway that could only send stalled the others

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** With a window of 2 MiB, another gateway's packets waited for the whole cut.
- **Cause:** Its probes counted as signs of life, so the outcomes that it could not receive stayed in the window.
- **Fix:** For the rule of 2 s, an edge that acknowledges none of its released outcomes counts as silent. A limit on one
  edge's share was rejected: it would halve the window of a single gateway, and two cut threads would still fill it.
- **Test:** `EdgeSessionTest.EdgeThatOnlySendsDoesNotKeepTheWindowFull`.
- **Rerun:** The script passes.
- **Cost:** Such a gateway lost those packets, until [each edge had its own window](stalled-edge-loses-outcomes.md).
