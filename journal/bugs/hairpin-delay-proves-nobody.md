# The port look-up proves "nobody" for a delayed packet between two subscribers

**Found by** an independent model-run test of the clients' records under faults.

**Symptom.** A packet waited for 2 s in the receiver's partition, while its sender was released. The look-up of the source and the
time that the receiver saw exited 1.

**Cause.** Only the receiver's partition wrote `packets_delayed`, and the look-up read only that of the public address.

**Fix.** A lease that ended during a delay of any partition leaves the holder unknown until that delay ends. That alone failed the
reproducer: a paused leader stamped the packet from its socket, with the wait that the gateway had measured before the pause. A
leader now adds its own pause to the waits that it logs.

A wait for a stamp was at first logged only from 500 ms on, which still omitted the sender after a shorter one. The limit is now the
same 50 ms, and a shorter wait adds to the delay after the stamp. The edge also omitted a first pass of under 10 ms, and a refused
packet's pass of under 250 ms. It now measures from the packet's arrival, and rounds up.

**Test.** `PortLookupTest.PacketThatWaitedInTheReceiversPartitionMayBeAnEarlierHolders`, and in `EventLogTest`,
`ReportsAPacketThatWaitsInThePausedLeadersSocket`, `ReportsAShortWaitForAStamp` and `ReportsTwoPassesThatExceedTheLimitOnlyTogether`.
`HandoverTest` accepted either status during a delay. It now derives one status for each look-up. `EdgeHairpinTest` has
`ReportedWaitIncludesAFirstPassUnder10Milliseconds` and `ArrivalTimeOfAnOutcomeIncludesAShortEarlierPass`.

**Cost.** More look-ups exit 3, but only for a port whose lease or session changed during a delay, and only at times within it. That
includes a failover of over 50 ms.
