# `status` misjudged an only gateway with a partial cut

- **Found by:** an independent model-run test of the status.
- **Symptom:** `healthy` while the gateway's packets above 120 bytes were dropped, and `unavailable` while an idle one was cut off only
  from the controller.
- **Cause:** The first gateway reset its stalled connection, which looked like an exit. The second exchanged no packets with the leaders,
  which looked like a cut.
- **Fix:** A gateway sends the controller a small heartbeat, and has not exited while those arrive. An idle gateway's answer to a
  leader's probe ends that leader's edge silence.
- **On the way:** A last report at the exit cannot tell a killed gateway from this cut.
- **Test:** `NodeRegistryTest.GatewayThatResetsItsConnectionIsSilentWhileItsHeartbeatsArrive` and
  `EdgeSessionTest.IdleGatewayIsSilentOnlyIfItAnswersNoProbes`.
- **Rerun:** Both cases pass on real processes.
- **Cost:** 20 datagrams per second and gateway.
