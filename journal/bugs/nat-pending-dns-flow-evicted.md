# A DNS flow that awaited its answer was evicted

- **Found:** An independent model-run test of the functions. Only a one-line description remained; the test
  reproduces it with eight queries.
- **Cause:** The count of unanswered queries stopped at 7, and answers then counted it down to 0.
- **Fix:** It counts to 63, and then stays there. The NAT reads no payload, so a duplicated answer still counts
  twice.
- **Test:** `NatReclaimTest.KeepsALookupSocketUntilItsLastAnswer`.
- **Cost:** None.
