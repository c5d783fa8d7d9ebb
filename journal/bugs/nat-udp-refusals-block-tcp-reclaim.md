# Refused UDP flows kept closed TCP connections from giving way

- **Found:** An independent model-run test of the functions. 20 of 20 SYNs were refused beside 2,048 closed flows.
- **Cause:** A fruitless search for one protocol delayed the searches for all.
- **Fix:** A delay names its protocols.
- **Test:** `NatReclaimTest.ReclaimsAClosedConnectionAfterAUdpRefusal`.
- **Cost:** Up to three searches per delay instead of one.
