# A datagram whose fragments passed two gateways was lost

**Found by:** an independent model-run test of the gateway.

**Symptom:** Every later fragment was dropped as `unknown_fragment`.

**Cause:** The second gateway waited 2 s for a first fragment that it never saw, and the NAT forgets one after 2 s.

**Fix:** A gateway waits 1 s.

**Test:** `gateway_loss_test.py`; it fails on 2b51db1.

**Rerun:** The reproducer passes.

**Cost:** Such a datagram is 1 s late. A first fragment that is over 1 s late, instead of 2 s, loses its datagram.
