# A hang raised no alarm if UDP was blocked

**Found by** an independent model-run test of 4c761b6, which caused it.

**Symptom.** With a firewall that dropped the instances' UDP, a packet that hung them caused no suspension and no capture.

**Cause.** Only a `HangNotice` counted as evidence of a hang, and it is a datagram.

**Fix.** If heartbeats have shown that an instance's datagrams are blocked, its silence counts while its host acknowledges, as before 4c761b6.

**Test.** `DefectiveFunctionTest.HangCountsAsACrashIfDatagramsAreBlocked`.

**Cost.** Behind such a firewall, a pause of two instances counts as a crash until one resumes.
