# A Stop of another address releases the current one

- **Found:** An independent model-run test of 33598d8.
- **Symptom:** After an Interim-Update of A and a Start of B with the same session ID, the Stop of A releases B. c30003e introduced it.
- **Cause, from reading the code:** `may_follow_address_change` holds for every Stop without a known Start, even if its address is the older one.
- **Fix:** [The directory](radius-previous-address-keeps-identity.md) bounds a session's start by all requests of an address. A's session
  was reported before B's Start, so it is another one. A later Stop of the same session still ends all its addresses (RFC 2866 section 5.1).
- **Test:** `AddressChangeTest.StopOfAnOlderSessionWithTheSameIdSparesTheCurrentAddress`.
- **Cost:** That of the directory.
