# One reordered datagram stops a gateway's partition

**Found by** an independent model-run test of the edge's credits.

**Symptom.** After `save` and `resume` on a path that reorders, a partition forwarded nothing, although the network had recovered.

**Cause.** A late datagram reported a full window after the last outcome. New packets then waited in the scheduler, and only a record in the stream causes a probe.

**Fix.** A stream whose records all have outcomes always has link credit. So a packet that waits for the link has a record ahead of it, which causes probes.

**Test.** `EdgeClientTest.StaleReportOfAFullWindowDoesNotStopAnIdleStream`.

**Cost.** One packet per partition waits in the stream, outside the fair queue, while the window is full.
