# An edge reported too short a wait, and the look-up named the wrong person

**Found by:** an independent model-run test of the events.

**Symptom:** After a pause of 2 s and then a cut of 3 s at a gateway or a RADIUS listener, or a new listener's pause of 70 s,
the port look-up named the wrong person with status 0.

**Cause:** The edge added a pause to its reported wait only for as long again as the pause. And the field ended at 65.5 s.

**Fix:** Each frame keeps the delay of its input. The field has 32 bits.

**Test:** Both cases of `EdgeClientTest` fail without the fix.

**Rerun:** The reproducer's three variants pass.

**Cost:** Two bytes in each ingress header.
