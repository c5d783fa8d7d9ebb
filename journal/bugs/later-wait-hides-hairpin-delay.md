# A later wait hid the wait of a packet between two subscribers

- **Found by:** an independent model-run test of 10480e7.
- **Symptom:** A look-up named a port's next holder for a packet that had waited for its second stamp and then for its gateway, if another
  packet had waited meanwhile. 10480e7 added a variant.
- **Cause:** `list_hairpin_delays` kept only each partition's last series of waits.
- **Fix:** It keeps every series.
- **Test:** `PortLookupTest.LaterWaitDoesNotHideTheWaitOfADelayedPacket`.
- **Cost:** Those look-ups exit with 3.
