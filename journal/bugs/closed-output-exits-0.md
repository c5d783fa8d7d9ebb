# Commands exit with 0 when standard output is closed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `chainkeeper config >&-` succeeded.

**Cause.** The program fills a closed standard descriptor with `/dev/null`, which took the output.

**Fix.** For standard output it opens that read-only, so writes fail as on a full disk.

**Test.** `blocked_output_test.test_command_fails_if_standard_output_is_closed`.

**Cost.** None.
