# An AF_XDP gateway dropped silently after its device changed

**Found by:** an independent model-run test of the clients and connectors.

**Symptom:** After a change of the device's MAC address or queue count, packets vanished without a counter or a warning.

**Cause:** The gateway read both only at its start.

**Fix:** It follows the MAC address. With more queues than sockets, it reports the link as faulty, which withdraws its
routes. It still needs a restart to read the new queues.

**Test:** `XdpInterfacesTest.FollowsTheMacAddressAndReportsUnreadQueues`, on veth devices. It needs root, and fails without
the fix.

**Cost:** Two more device queries per side at each check of the links, and one atomic load per sent frame. Speed not
measured. Frames for the new address are lost until that check. A gateway with unread queues carries no traffic, where it
used to carry a part.
