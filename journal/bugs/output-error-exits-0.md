# Commands exit with 0 when their output is lost

**Found by** two independent model-run tests, of the operator's tools and across modules.

**Symptom.** `config > backup.toml` on a full disk gave an empty file and status 0.

**Cause.** Output below one stdio buffer was written by `exit`, which reports nothing.

**Fix.** `Command::run` flushes and checks standard output after every successful command, `--help` included.

**Test.** `blocked_output_test.test_commands_fail_if_their_output_is_lost`.

**Cost.** None.
