# A waiting packet of a holder without an identity is attributed to the next person

**Found by** an independent model-run test of the clients.

**Symptom.** A gateway was cut off with a packet, and the address went to a new session. The look-up named that
session, with status 0.

**Cause.** Only a `session` stop counted as a handover, and an address without an identity has none.

**Fix.** Any `session` event during the wait counts.

**Test.** `PortLookupTest.SessionStartDuringAWaitInAnEdgeLeavesTheHolderUnknown`.

**Cost.** A first session that starts during a wait of over 500 ms is undetermined until that wait ends.
