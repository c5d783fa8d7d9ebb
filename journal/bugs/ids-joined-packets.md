# A receiver joins two packets that a later router has fragmented

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** Two harmless datagrams with one identification, and one lost fragment, gave the receiver a signature.

**Cause.** A whole packet without DF only lost the highest bit of its identification.

**Fix.** `PacketNumberer` gives it one from a sequence per pair of addresses, and restores the quotes of ICMP errors. A tunnel exhausts the 15 bits at 240 packets per second, so that limit raises an anomaly and drops nothing.

**Test.** `IdsLinuxDatagramTest` with six whole packets, which failed in 318 of 2,000 trials, and `IdsRenumberingTest`.

**Cost.** Three rows change for each IPv4 packet above 576 bytes without DF.
