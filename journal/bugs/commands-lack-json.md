# Eleven commands refuse `--json`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `keygen`, the servers and the `bench-` commands refused a flag that the manual promises for every command.

**Cause.** Each command declared the flag itself.

**Fix.** Those that print text have a JSON form, and all others accept the flag.

**Test.** `json_flag_test`.

**Cost.** None.
