# The packets of an unregistered gateway lose their arrival times

**Found by** an independent model-run test of the clients' record.

**Symptom.** A gateway with `--announce` was cut off for 30 to 60 s, or one without it was forgotten during a cut. At the heal, a previous holder's packet opened a flow for the next one, and the limiter took a backlog for one burst.
With an `--edge-timeout` of 120 s, a packet that had waited for 75 s did the same.

**Cause.** The unregistration let `complete_until` pass the waiting packets, so the NAT forgot the releases. Only a packet older than the edge timeout expired, and the others got `complete_until` as their arrival time. A `WaitCode` ends at 65.5 s.

**Fix.** `EdgeServer::get_expiry_time` has the whole rule.
- A packet that has waited for 3 s expires once the logged `complete_until` has passed it. A first version allowed 3 s behind `complete_until` instead, and the `forget` case still failed, because an idle partition logs no later progress.
- After a gateway has withdrawn its routes, `complete_until` waits for one more edge timeout, so its packets keep their times. A new leader does not continue that wait, and they then expire.
- No packet waits for over 60 s, whatever the edge timeout.

**Open.** A packet of a new or forgotten gateway that waits for under 3 s can still follow a release.

**Test.** `ClusterProgressTest.PacketKeepsItsArrivalTimeAfterItsAnnouncingGatewayIsForgotten`, and `gateway_test.test_packet_of_a_forgotten_gateway_reaches_no_function`.
`AnnouncingGatewayIsForgottenAfterTheEdgeTimeout` now expects the longer lag, and that it counts no further loss. `ScanFaultTest.CrashOfAnAnnouncingGatewayIsALossOnlyUntilTheEdgeTimeout` waits for its alert for two timeouts, as the manual allows. The finder's two scripts pass in four variants.

**Cost.** After the crash of a gateway with `--announce`, deferred timers are late for 60 s instead of 30.
