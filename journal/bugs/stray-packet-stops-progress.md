# One stray packet stops scan blocking while a gateway cannot confirm its prefixes

**Found by** an independent model-run test of clients' histories under faults.

**Symptom.** With links to only one of three store nodes, one packet from a foreign source delayed every verdict by 60 s, and turned blocks into alerts.

**Cause.** The packet waited for a confirmation without a time limit, and held back the progress of every partition.

**Fix.** The status names such packets separately, with the version of the gateway's plan. Only a leader whose partition runs another version waits for them.
A confirmation in the egress header would not reach a gateway from an idle partition.

**Test.** `EdgeStatusTest.HeldPacketsDelayOnlyPartitionsThatRunAnotherPlan` and `ScanFaultTest.PacketThatAwaitsAPlanDelaysOnlyAPartitionWithAnotherOne`.

**Cost.** 16 bytes in such a status, in protocol 8.
