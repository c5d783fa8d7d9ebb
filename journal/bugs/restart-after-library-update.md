# `restart` stops all traffic after a library update

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After an update of a library that the IDS compares, `restart` replaced working instances by ones that
could not load the function.

**Cause.** Only `--upgrade` compared anything, and only with the libraries of the command's process.

**Fix.** Before each process the supervisor runs `instance --check-libraries`, with the program and environment that
the new process would get.

**Test.** `library_version_test.test_restart_is_refused_after_a_library_update`.

**Cost.** One short process for each restarted one.
