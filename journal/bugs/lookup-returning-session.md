# A session that returns to an address is proven for another person's time

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** Alice was proven for Bob's packet, although the archive had Bob's Stop, or her Interim-Update without an address, or every request in another order.

**Cause.** The proof skipped every Stop of another session, took a missing address for no contradiction, and ordered undated requests by their arrival.

**Fix.** Another person's Stop and an Interim-Update without an address separate two requests. Acct-Session-Time orders an undated request against its session's
moves, and dates it by the request that closes the proof.

**Test.** `IdentityLookupTest.StopOfAnotherPersonSeparatesTwoRequests`, `InterimUpdateWithoutAnAddressSeparatesTwoRequests` and `SessionTimeOrdersUndatedRequests`.

**Cost.** A Stop that is dated after the next holder's Start withholds that holder's proof until the first Interim-Update. A client that omits the address from
Interim-Updates gives no name after the first one.
