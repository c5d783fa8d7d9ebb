# `status` advised `recover` while the controller was cut off and packets passed

**Found by** an independent model-run test under faults.

**Symptom.** `unavailable` in 14 of 15 calls, with delays of at most 40 ms.

**Cause.** Only store nodes and instances were witnesses for an unreported node, and the controller heard none of them.

**Fix.** A gateway's report names the store nodes that answer its edge status, also without traffic. Their groups count as unreported, not as lost. If a group has stopped nevertheless, the gateway reports its stall.

**Test.** `LinkViewTest.AStoreNodeThatOnlyAGatewayHearsIsUnreported`.

**Cost.** About 20 bytes per store node in each report of a gateway. The cut-off controller keeps its election, so repairs wait.
