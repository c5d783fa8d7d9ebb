# A power cut forgets a release

**Found by** an independent model-run test of the fix for [waiting packets](outage-expires-waiting-packets.md).

**Symptom.** A cut-off gateway held a packet, its subscriber was released, and the store nodes restarted from their disks. The packet then opened a flow for the address's next holder.

**Cause.** The NAT's `release_times` was not durable.

**Fix.** It is now. Expiring every packet from before the recovery would also drop those of all other subscribers, and add a comparison to each frame.

**Test.** `NatWaitingPacketTest.PacketThatArrivedBeforeAReleaseIsDroppedAfterAPowerCut`.

**Cost.** A release already waited for a flush. The expiry of its row is one more durable change, which all rows of one progress record share. Packets take no further work.
