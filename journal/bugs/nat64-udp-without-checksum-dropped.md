# NAT64 drops whole UDP datagrams without a checksum

**Found by** an independent model-run test of policing.

**Symptom.** With an inside MTU below the outside's, each such datagram between the two sizes was `untranslatable`.

**Cause.** The gateway fragmented it before the chain, and a fragment cannot get a checksum.

**Fix.** With `nat64_prefixes`, the gateway computes the missing checksum first.

**Test.** `ForwarderTest.AddsAMissingUdpChecksumBeforeItFragments`.

**Cost.** A copy of each packet that the gateway fragments.
