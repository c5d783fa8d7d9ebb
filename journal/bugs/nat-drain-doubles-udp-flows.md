# A drain counted UDP flows twice

- **Found:** An independent model-run test of the functions. A socket with 5,000 peers reached `flow_quota`.
- **Cause:** The flows of the old mapping counted until their timeout.
- **Fix:** A new flow supersedes the old one of the same two sockets, and takes its share of the quota.
- **Test:** `NatDrainTest.CountsAMovedFlowOnce`.
- **Cost:** One row per moved mapping.
