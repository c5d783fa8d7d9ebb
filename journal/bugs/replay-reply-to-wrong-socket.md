# `replay` sends a reply to a reclaimed mapping

**Found by** an independent model-run test of the clients.

**Symptom.** For a subscriber at its quota, replies were dropped or reached another socket.

**Cause.** The replayer assumed that a mapping lasts for the shortest timeout, but the NAT reclaims finished flows earlier.

**Fix.** After a SYN or a DNS query, the reply waits for that packet's translation.

**Test.** `ReplayerTest.UsesTheNewMappingAfterAFinishedFlowWasReclaimed`.

**Cost.** One more round trip of the partition for each repeated lookup or connection of a socket.
