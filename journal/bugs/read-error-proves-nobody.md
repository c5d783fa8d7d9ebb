# A read error proved that nobody had a port

- **Found by:** an independent model-run test of the event archive, and a model-run review.
- **Symptom:** A look-up without permission, or during the deletion of an old file, exited with 1.
- **Cause:** Every exception but `InputError` gives status 1, which a look-up defines as a proof.
- **Fix:** Every error of a look-up, a failed write of its answer too, gives status 3, or 2 for bad input. A file that vanishes counts
  as missing.
- **Test:** `event_command_test.test_error_is_no_proof_that_nobody_had_the_port`.
- **Rerun:** The scripts that showed it pass on real processes.
- **Cost:** None.
