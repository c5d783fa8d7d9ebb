# A TUN packet precedes the log of arrival times

**Found by** `TunInterfacesTest.PacketHasTheArrivalTimeOfTheKernel` in a slow sanitizer run. A delay of 2.5 ms in each `sendto` reproduces it.

**Symptom.** The first backlog of one queue had wrong arrival times, or none.

**Cause.** The device came up before its `ArrivalLog` existed, so the kernel's first router solicitation was queued without an entry. It matched the equal one of 4 s later, and the cursor skipped the packets between them.

**Fix.** The log opens before a queue can get a packet.

**Test.** `TunInterfacesTest.FirstPacketOfANewDeviceHasAnArrivalTime`. The first test now disables IPv6, because packets from two CPUs can have different orders in the log and the queue.
