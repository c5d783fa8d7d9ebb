# PartitionsStopped never fires if etcd fails together with the store majority

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two store nodes and etcd stopped. For 5 minutes only warnings fired, and one said "Traffic continues".

**Cause.** The rule used only the controller's metrics, which need etcd.

**Fix.** A gateway exports `gateway_stall_seconds`, and the rule uses it while no controller answers. The existing
packet counters would have missed a stop of only some partitions.

**Test.** `metrics_test.test_gateway_shows_a_stall_without_etcd`, and a case in `alert_cases.yml`.

**Cost.** Without a controller, one gateway that is cut off fires the alert even if another has taken its traffic.
