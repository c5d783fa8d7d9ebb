# A planned stop got a subscriber blocked

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 120 answers arrived between `down` and `up`. Their subscriber was then reported and blocked.
- **Cause:** Nothing told the restored partition about the loss. A gateway's report would not survive its own restart.
- **Fix:** The stamp of a restored partition's first packets reports a loss.
- **Test:** `test_answers_that_a_planned_stop_loses_block_nobody`.
- **Rerun:** The finder's script passes.
- **Cost:** The timeouts of a real scan that are pending at the stop add no targets.
