# A flood of an unmapped port cost the flows of that address packets

**Found by:** the queue model of [shedding](../overload-detection.md).

**Symptom:** Subscribers that shared the flooded public address lost inbound packets as `overload`.

**Cause:** Every port whose owner the edge had not learned counted against the address, together with the flood.

**Fix:** The edge also learns from drops. Ports that are known to be unmapped have a rank of their own.

**Test:** `LoadShedderTest.FloodOfNewFlowsToUnmappedPortsSparesTheFlowsOfThatAddress`.

**Cost:** 1 MiB per gateway thread.

A sweep of the ports needed [a further fix](port-sweep-sheds-bystanders.md).
