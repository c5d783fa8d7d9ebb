# The FrequentFailovers alert stays silent

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Prometheus raised no alert during repeated failovers.

**Cause.** The failover counters count each group, so one failure can add 64. The rule therefore counted the scrapes
in which they changed, and missed all further failures between two scrapes.

**Fix.** `store_peer_failures_total` counts a node's failovers within 500 ms once, and the rule takes its increase.

**Test.** The last case of `alert_cases.yml`, and
`metrics_test.test_failure_of_one_instance_counts_less_often_than_its_failovers`.

**Cost.** One more counter in each report. The new rule file needs the new program.
