# A gateway with several threads reorders flows when it joins another cluster

**Found by** an independent model-run test of the system's limits.

**Symptom.** Six restores between 2 and 96 partitions, at 100,000 packets/s, reordered 3 to 567 packets, one of them by over 300 ms.

**Cause.** The thread of a flow depends on the number of partitions. A packet that was handed off before the change entered the new cluster through its former thread, while later ones took the new thread.

**Fix.** A thread keeps a packet from the other cluster's session only if it is also the flow's thread in its own.

**Test.** `GatewayWorkerTest.PacketOfThePreviousClusterStaysOnlyWithTheNewThreadOfItsFlow`. The finder's script had no reordering in 2 million packets.

**Cost.** The other packets that are between two threads at that moment count as `lost_in_cluster`, like those in flight.
