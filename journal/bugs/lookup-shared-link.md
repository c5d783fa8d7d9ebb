# A shared /64 proves another person on that link

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** Two sessions had a Framed-IPv6-Address in one /64. The look-up of Bob's address proved Alice.

**Cause.** The listener widened each address to its subscriber's prefix, and the record kept only that.

**Fix.** The record has `reported_prefixes`, and a session counts only for an address within them. The records of 0.2.0 lack the field. There, a session that
outlasts another person's request on its prefix withholds that person's name.

**Test.** `SharedLinkLookupTest`, `AccountingRequestTest.KeepsEachPrefixOfOneSubscriberAsItWasReported`.

**Cost.** A field of protocol 8, and about 45 bytes per IPv6 record. A client that sends only Framed-IPv6-Address names nobody for the other addresses of the /64, or for its NAT64 leases.
