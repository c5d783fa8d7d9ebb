# A gateway crashes when a restore lowers the number of partitions

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** SIGSEGV in a gateway that held fragments through the planned stop.

**Cause.** `update_cluster` opened the new session, released the expired fragments, and only then set the new plan. So the old plan steered them to partitions that the session lacked.
A hairpin record from a thread of the other cluster carried such a partition too.

**Fix.** Nothing is submitted between the new session and its plan. A hairpin record carries the parity of its sender's session, and is lost if that differs.

**Test.** `GatewayRepartitionTest`.

**Cost.** None.
