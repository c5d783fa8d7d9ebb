# `init` and `reload` require the libraries of the operator's host

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A cluster whose hosts agreed with each other never started, and a reload that added the IDS never
completed.

**Cause.** The requests carried the library versions of the command's process, which runs no function.

**Fix.** They carry none. An instance reports versions that the cluster lacks, as it reports an appended table, and
loads the function once the controller has stored them.

**Test.** `test_init_uses_the_libraries_of_the_instances` and `test_reload_uses_the_libraries_of_the_instances` in
`library_version_test`.

**Cost.** A function's first load takes one more round trip. If the hosts differ, the first instance decides, not
the majority.
