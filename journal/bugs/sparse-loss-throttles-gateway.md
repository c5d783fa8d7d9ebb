# A longer path with random loss throttles a gateway

**Found by** an independent model-run test of the edge's credits.

**Symptom.** The round trip rose by 30 ms, with 1% loss. When the load then rose from 2,000 to 15,000 packets/s, packets waited for 2.7 to 4.3 s.

**Cause.** Until the leader's clock offset follows, the new delay looks like a queue on the uplink. Any lost segment made the credit treat it as that of a full buffer.

**Fix.** Only three or more segments that are resent at once count as an overflow. The same run now waits up to 0.5 s.

**Test.** `LossyPathTest.SparseLossOnALongerPathDoesNotThrottleARisingLoad`.

**Open.** A path that loses bursts of segments without being full still counts as full.
