# Answers 0.5 s late gave a false `scan` event and a drop

- **Found by:** an independent model-run test of the functions.
- **Symptom:** 120 attempts were answered after 3.5 s, and one more at 3.3 s was dropped.
- **Cause:** Only the event waited for late answers. The block started at the timeout.
- **Fix:** The block is provisional for the same grace period, and starts with its event.
- **Test:** The traffic model `AttemptWhileABurstIsOverdue`. Tests that expected a block at 3 s now expect it at 3.75
  s.
- **Rerun:** The script passes.
- **Cost:** A scanner of silent targets is blocked 0.75 s later.
