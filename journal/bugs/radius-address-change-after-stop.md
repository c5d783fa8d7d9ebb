# A session that changed to a just-freed address had no identity

- **Found by:** an independent model-run test of the RADIUS fixes.
- **Symptom:** Bob's single-stack Interim-Update reported an address in the second of Alice's Stop. He got no identity and no
  plan until his next Interim-Update.
- **Cause:** 2354712 dated his acquisition at his session's start. Since 02cdec1 her Stop then displaced him, because his
  request did not provably follow it.
- **Fix:** A session without a Start is not displaced by one whose requests its first report may follow. The first fix covered only
  a free address, and [left a wrong name](radius-older-session-leaves-previous-holder.md).
- **Test:** `RequestOrderTest.OlderSessionGetsAnAddressInTheSecondOfItsHoldersStop`.
- **Cost:** A stale Interim-Update of an unknown session that arrives after the holder's Stop gets the identity if their order
  is open, as it does if it provably follows.
