# The second leader after an outage expires the waiting packets

**Found by** a model's run of `gateway_test.test_packet_that_waited_for_a_leader_does_not_expire` on a loaded machine.

**Symptom.** The packet was dropped as `lost_in_cluster` in 5 of 10 runs. In each of three logs, the first leader after the outage handed the partition over within 2 ms.

**Cause.** Only that leader saw the gap in the log, and [suspended the edge timeout](outage-expires-waiting-packets.md). Its first batch closed the gap.

**Fix.** A new leader also suspends the timeout if the logged progress is more than 0.5 s behind it. The overdue packets still count as a loss: without that, attempts that had waited inside the cluster blocked their source, as `ScanFaultTest.AttemptsThatOutlastTheEdgeTimeoutInsideTheClusterBlockNobody` showed.

**Test.** That test, which then passed 11 of 11 times. It does not force the handover.

**Cost.** While a gateway is silent, a failover of over 0.5 s delays deferred timers by up to 2 s more, and so does each further one within that time.
