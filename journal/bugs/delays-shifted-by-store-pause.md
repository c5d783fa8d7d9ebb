# One pause of a store node makes later look-ups wrong

**Found by** an independent model-run test of the clients.

**Symptom.** After a pause of 4 s, a packet that waited in a gateway was attributed to the next holder, or to
nobody.

**Cause.** `DelayReporter` read the group's clock with the node's time for timeouts, which omits its pauses. Every
`packets_delayed` event then lay in the past by their sum.

**Fix.** It uses the host's time, as the stamper and every other reader of that clock do.

**Test.** `EventLogTest.ReportsDelaysInStampTimeAfterEveryStoreNodeWasPaused`.

**Cost.** None.
