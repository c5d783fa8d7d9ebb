# `replay` sends a reply to a reclaimed mapping

**Found by** an independent model-run test of the clients.

**Symptom.** For a subscriber at its quota, replies were dropped or reached another socket.

**Cause.** The replayer assumed that a mapping lasts for the shortest timeout, but the NAT reclaims finished flows earlier.

**Fix.** After a SYN, a DNS query, or any packet of a flow that has ended, the reply waits for that packet's translation.
The first attempt missed the last case, although the NAT picks up a connection in mid-stream; a second test found it.
A third found that a socket's new flow can renew the mapping that other remote hosts use, so they wait for it too.

**Test.** `ReplayerTest.UsesTheNewMappingAfterAFinishedFlowWasReclaimed`,
`UsesTheNewMappingOfASegmentAfterItsConnectionEnded` and `UsesTheMappingOfASocketsNewFlowForAnotherRemoteHost`.

**Cost.** One more round trip of the partition for each repeated lookup or connection of a socket.
