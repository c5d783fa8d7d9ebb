# Packets that were held for an address plan lost their waiting time

- **Found by:** an independent model-run test of the clients' record.
- **Symptom:** A gateway was cut off for 7 s while a reload added a subscriber prefix. The port look-up named the address's next user
  for 16 of 16 held packets, and the rate limiter dropped 366 of 2,000 packets of a subscriber within its plan.
- **Cause:** A held packet had no arrival time, so the gateway submitted it as a fresh one.
- **Fix:** It keeps that time, also when it moves to another thread, and reports its wait as a delayed fragment does.
- **Rejected:** Reporting the oldest held packet's wait for the whole thread. A held packet that the new plan refuses would lift everybody's rate limits.
- **Test:** `GatewayPauseTest.PacketThatWasHeldForAPlanReportsThatWait` and `PacketThatAnotherThreadHeldForAPlanReportsThatWait`.
- **Rerun:** Without other traffic, all 16 look-ups are undetermined and no packet is lost. Beside other traffic, at a load average of 80, 1 or 2 of
  16 still named the next user. In the traced case the wait was reported, and the test's client had timed the packet at least 28 ms after the
  gateway's acknowledgement.
- **Cost:** Eight bytes per held packet.
