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

## Without heartbeats

- **Symptom:** If the cut included etcd and the controller, no heartbeat arrived, and a new controller still said `healthy`.
- **Cause:** The leaders reported the gateway's small datagrams like those of an overloaded `bench`, so `status` ignored them unless it knew a gateway.
- **Fix:** Leaders report that contact only for an edge that calls itself a gateway, and `status` needs no other evidence.
- **On the way:** The leader's own role for the edge ends 10 s into the cut for a gateway with `--announce`. It now keeps the reported one too.
- **Test:** `StatusJsonTest.PartialCutOfAGatewayWithoutHeartbeatsIsAnOutage` and `EdgeContactTest`.
- **Rerun:** Four answers in 16 s were `healthy` before, and are `unavailable` now.
- **Since then:** Partitions register their gateways (`ClusterProgressTest.NewControllerLearnsOfGatewaysThatAreCutOff`).
