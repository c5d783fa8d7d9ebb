# Behind veth, VXLAN cut TCP above the sender's segment size

**Found by:** an independent model-run test of the gateway.

**Symptom:** A download to a link with an MTU of 1,280 crawled.

**Cause:** A UDP socket is not told a joined packet's segment size, and the gateway took the tunnel's MTU.

**Fix:** It cuts at 1,280 bytes, the smallest MTU that a gateway supports. A smaller link, or a joined packet that fits
the tunnel's MTU, still needs `tx off` or a retransmission.

**Test:** `VxlanInterfacesTest.FinishesChecksumsAndSegmentsThatTheRouterOffloaded`, which expected the old size.

**Rerun:** The reproducer passes.

**Cost:** 13% more packets for joined TCP at an MTU of 1,450. Speed not measured.
