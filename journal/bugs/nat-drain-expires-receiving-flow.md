# A drain expired a UDP flow that only receives

- **Found:** An independent model-run test of the functions. The stream ended 300 s after the drain.
- **Cause:** No inbound packet refreshed a UDP flow on a drained address.
- **Fix:** Only a superseded flow is not refreshed.
- **Test:** `NatDrainTest.KeepsAUdpFlowThatOnlyReceives`.
- **Cost:** Such a flow delays the end of a drain, as a TCP connection does.
