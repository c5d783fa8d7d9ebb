# After a one-way cut, a gateway sends packets of any age

**Found by** an independent model-run test of the clients' record.

**Symptom.** A gateway's datagrams reached the store nodes, and theirs did not reach it. At the heal, 125 s after a release, it delivered the previous holder's packets to the next one.

**Cause.** The edge timeout counted only the silence of the gateway, and each of its probes renewed its lease.

**Fix.** The leader also discards the outcomes of a registered gateway that has taken none for twice the edge timeout (`EdgeServer::has_expired`).
The factor keeps a one-way cut of 40 s free of loss, as the fault matrix requires, and stays below `block_reuse_delay`.

**Test.** `UnflushedPacketTest.EdgeThatReceivesNothingSendsNoOldPacket`. The finder's script passes.

**Cost.** A one-way cut of over 60 s loses the stamped packets, like a full cut of over 30 s. Each leader change starts the 60 s again.
