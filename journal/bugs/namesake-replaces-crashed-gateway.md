# A gateway that crashed just after the start of its namesake counted as succeeded

**Found by** an intermittent failure of `scripts/gateway-host-test`.

**Symptom.** `status` did not name it, and the partitions no longer waited for the packets that are routed to it.

**Cause.** A successor had only to start after the other's last status, but that one can run for one more interval.

**Fix.** On other interfaces, a successor must start after the longest interval, 333 ms. Within it the two orders give the same messages, so the safe side applies: the gateway stays registered until `gateway forget`.

**Test.** `ScanFaultTest.NamesakeThatStartedBeforeTheNextStatusWasDueDoesNotReplaceAGateway`.

**Cost.** A move to another host within 333 ms of a crash needs `gateway forget`.
