# A VXLAN gateway with several threads reordered flows while it started

**Found by:** an independent model-run test of the record of clients' packets.

**Symptom:** At 5,000 packets/s, 15 of 16 starts of a gateway with four threads reordered some packets.

**Cause:** Each thread bound its own `SO_REUSEPORT` socket, milliseconds after the previous one. Each bind moved flows to
another socket, while their earlier datagrams still waited in the former one.

**Fix:** All sockets are bound together, and reception starts after the last bind. A steering program for the group
was rejected, because it would also apply to another process on that address.

**Test:** `VxlanInterfacesTest.FlowKeepsItsThreadWhileTheOtherThreadsStart`.

**Rerun:** The reproducer reorders no packet.

**Cost:** A datagram that arrives during the binds can be discarded without a count, like one that arrives before them.
