# A session that changed to a just-freed address had no identity

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** Bob's single-stack Interim-Update reported an address in the second of Alice's Stop. He got no identity and no
  plan until his next Interim-Update.
- **Cause:** 2354712 dated his acquisition at his session's start. Since 02cdec1 her Stop then displaced him, because his
  request did not provably follow it.
- **Fix:** A first report keeps its own time if the address has no other candidate and the report may follow the last Stop.
- **Test:** `RequestOrderTest.OlderSessionGetsAnAddressInTheSecondOfItsHoldersStop`.
- **Cost:** A stale Interim-Update of an unknown session that arrives after the holder's Stop gets the identity if their order
  is open, as it does if it provably follows.
