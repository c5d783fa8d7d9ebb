# `upgrade` omits old controllers, collectors and listeners

**Found by** independent model-run tests of the operator's tools and of plain use.

**Symptom.** With two builds of one protocol, `upgrade` said that nothing was left, and `--finalize` succeeded, while
such processes were old.

**Cause.** The survey of all processes had only their protocols. Builds were compared only for nodes.

**Fix.** A process reports its build, and both commands use that one list. The survey runs before the cluster writes
protocol 8, so it asks for the build in a second request, and only where the first report has shown that protocol.

**Test.** `upgrade_test.test_processes_of_another_build_are_listed_and_prevent_the_finalization`.

**Cost.** One more round trip per process. A site that runs a second build on purpose, such as stock gateways, needs
`--force`.
