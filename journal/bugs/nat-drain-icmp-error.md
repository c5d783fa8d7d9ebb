# During a drain, an ICMP error quotes the new address

**Found by** an independent model-run test of the NAT, NAT64, the rate limiter and the scan detector.

**Symptom.** A server that sent to the old address got an error about the new one, and ignored it.

**Cause.** An outbound error always used the socket's current mapping.

**Fix.** If that mapping has no flow to the server, the error uses the moved mapping that has one.

**Test.** `NatDrainTest.AnIcmpErrorQuotesThePublicEndOfItsFlow`.

**Cost.** None.
