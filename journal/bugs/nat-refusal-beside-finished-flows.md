# A new flow was refused although finished flows could give way

- **Found:** An independent model-run test of the functions. Only a one-line description remained; the tests
  reproduce two ways.
- **Cause:** Nothing was reclaimed during the delay after a search. And the NAT retried once, although the ended
  flows might free no port.
- **Fix:** Flows that finish during a delay are recorded, so a refusal finds them without a search. The NAT retries
  while any flow gives way.
- **Test:** `NatReclaimTest.RefusesASynOnlyIfEveryPortHasALiveConnection` and
  `ReclaimsAllFinishedFlowsThatShareThePort`.
- **Cost:** One more look-up per packet while a subscriber of the partition is at a limit.
