# `status` exits with 0 while every gateway is cut off

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `degraded` and an empty `affected`, with no packet delivered for 25 s.

**Cause.** Only a gateway's own report showed that its packets wait, and that report was cut off too.

**Fix.** Every partition counts as stopped if a gateway is silent, none runs, and no leader has exchanged packets with
an edge for 2 s. Leaders report that time; their record counts would include RADIUS requests. A gateway that has
exited has closed its connection, and is not silent. The last silent gateway is remembered for an hour, not 5 minutes.

**Test.** `StatusJsonTest.SilentGatewaysAreAnOutageOnlyIfNoneRunsAndNoPacketsArrive`,
`NodeRegistryTest.KeepsASilentGatewayBeyondFiveMinutesUntilAnotherRuns` and
`gateway_test.test_status_follows_the_gateway`, which expected `degraded` while the only gateway was paused.

**Cost.** A field in the partition's report.
