# One corrupted byte silences a connection

**Found by** an independent model-run test of the core.

**Symptom.** A length that the TCP checksum did not protect made a store node take all later messages for the rest of one of 128 MiB. No link was reported, and the next failure stopped all traffic.

**Cause.** A length is authenticated only with its whole message, and the link's monitor takes any received byte for progress.

**Fix.** An encrypted connection lends no pages, so it does not need the header's count of read bytes. That field now holds a check of the length, from the first frame of the handshake.
Version 0.2.0 ignores the field on such a connection, and a receiver requires the check only if the peer's handshake had it, so no new protocol is needed.
A timeout for incomplete messages was rejected: it cannot tell this from a slow link with a backlog.

**Limit.** The check has no key, so it detects defects and no attacker, who can drop the connection's packets anyway. A link without encryption has no check.

**Test.** `ConnectionTest.ClosesAtAnyCorruptedBitOfALength` and `EitherEndMayLackLengthChecks`.

**Cost.** One multiplication per message at each end.
