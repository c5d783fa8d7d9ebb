# An address that moved to an older session kept its previous holder

- **Found by:** `IdentityPropertyTest`, after its model got back the single-stack sessions that 2354712 had made dual-stack.
- **Symptom:** Bob's single-stack Interim-Update reported an address in the second of Alice's Start, or within 30 s without time
  attributes. It was ignored, and the look-up named Alice.
- **Cause:** 2354712 dates his acquisition at his session's start, so that a stale session displaces nobody. That assumption also
  counted as proof that Alice came later.
- **Fix:** It proves nothing against a session whose requests his first one may follow. This replaces the exception for a free address.
- **Test:** `RequestOrderTest.OlderSessionDisputesAHolderThatStartedInTheSameSecond` and
  `IdentityPropertyTest.SingleStackSessionThatChangesItsAddress*`. That test has the first model's inputs. It excuses an unknown identity
  in one more case: an older session reports the address while another has not ended, which equals a stale session.
- **Cost:** None.
