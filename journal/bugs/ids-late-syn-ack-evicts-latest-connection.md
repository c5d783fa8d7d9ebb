# Two late segments evicted the latest connection of their ports

- **Found:** Random searches of two independent model-run tests of the detector, on about 1 of 20,000 reused ports.
- **Cause:** A late segment selected the displaced connection. A late SYN-ACK then displaced that again, which erased the latest one.
- **Fix:** A connection that has completed a later handshake is kept in preference to an earlier one.
- **Test:** `IdsPortReuseTest.ALateHandshakeEvictsNoConnectionThatOpenedLater`.
