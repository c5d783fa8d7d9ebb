# A repeated `init` advises emptying intact data directories

**Found by** an independent model-run test of the new restore and look-ups.

**Symptom.** After a power cut just after a restore's activation, the cluster restarted with all its data, and the repeated `init --state-dir` advised emptying the data directories.

**Cause.** The message took every generation above 0 for a loss of the restored state.

**Fix.** It says that the restore is done, and to keep the directories. The exit status is still 2, because the cluster's status does not show whether a restart or a `recover` started the generation.

**Test.** `test_repeated_init_fails_after_the_restored_state_was_lost` in `planned_stop_test.py` checks the message.

**Cost.** None.
