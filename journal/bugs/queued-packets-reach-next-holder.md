# Packets that wait in a gateway reach another subscriber

**Found by** an independent model-run test of the core.

**Symptom.** A gateway was cut off for longer than `block_reuse_delay`. After the heal, its queued replies went to the next holder of their port block.

**Cause.** Unstamped packets waited without a limit, and the cluster raised their arrival time to `complete_until`, so no function could tell their age.
The same mistake had two more forms within the edge timeout. A rest shorter than that timeout ended while packets waited. And a release overtook its subscriber's packets:
an outbound one then opened a flow for the next holder, and an untranslated inbound one reached it.

**Fix.**
- The leader marks a gateway's packet that has waited for the edge timeout, so that the parser drops it (`runtime/expired_packet.h`). The gateway cannot drop it, because it does not know which of its sent records are stamped.
  A drop at the outcome would let the functions count it for the next holder. The mark needs no new protocol.
- The rest of a block is a deferred timer.
- The NAT keeps the time of a release until `complete_until` passes it, and drops the packets that arrived earlier.

**Open.** A packet that was stamped before a release can leave a paused or cut-off gateway up to the edge timeout after it, to the same private address.
A gateway that the partition does not wait for, because it is new or forgotten, has only the first rule.

**Test.** `gateway_test.test_packet_that_waited_for_the_edge_timeout_reaches_no_function`, and in `NatWaitingPacketTest`: `PacketThatArrivedBeforeAReleaseIsDropped` and `BlockRestsWhileAGatewayMayHoldAPacketForIt`.

**Cost.** After a gateway's stall of over 30 s, the older queued packets are lost. A block rests under a second longer, or the edge timeout while a gateway is silent. Shortly after a release, the partition's packets take one more look-up.
