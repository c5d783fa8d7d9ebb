# A controller that started during a gateway's partial cut said `healthy`

- **Found by:** an independent model-run test of the gateway's fixes.
- **Symptom:** The only gateway lost its large packets and forwarded nothing. After a restart of the controller, `status` said `healthy`.
- **Cause:** Only a report registered a gateway, and reports are large. The small heartbeats of an unknown gateway were ignored.
- **Fix:** A heartbeat has the gateway's name. After 2 s of heartbeats without a report, the controller lists it as silent.
  Listing it at once would show each starting gateway as dead for a moment.
- **Test:** `StatusJsonTest.PartialCutOfAnUnreportedGatewayIsAnOutage`, and
  `NodeRegistryTest.GatewayThatSendsOnlyHeartbeatsIsSilentAfterTheNodeTimeout`.
- **Rerun:** The new controller's first answer is `unavailable`.
- **Cost:** `GatewayHeartbeat` has one more field.
- **Open:** If the cut includes etcd and the controller has a new address, no heartbeat arrives (`StatusKnownIssueTest`). The leaders' reports
  then equal those for an overloaded `bench`. No fix has been tried.
