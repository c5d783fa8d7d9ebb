# On a path with a small MTU, a forwarding gateway counts as silent

**Found by** an independent model-run test of the clients' record.

**Symptom.** With an MTU of 700 and 32 partitions, `status` reported an outage for 60 s after the store nodes had restarted, and advised `gateway forget`.

**Cause.** A gateway's status listed up to 24 partitions, whatever the path, and was then too large.

**Fix.** For such a path it merges more partitions into the common entry.

**Test.** `StatusSenderTest.StatusFitsThePathOfEachStoreNode`. The finder's script passes.

**Cost.** On that path, one partition's loss can count for others. A path that drops large datagrams without an ICMP error is not covered.
