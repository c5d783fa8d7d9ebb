# Packets that waited for an address plan were overtaken

**Found by:** an independent model-run test of the core.

**Symptom:** After a reload added a prefix while a gateway had no lease, packets of a flow in that prefix left before
earlier ones that the gateway had held. Commit 0792608 introduced this.

**Cause:** There were two. A new plan that arrived without a lease accepted the later packets, while the held ones waited
for a lease. And with several threads, the old plan chose the thread that held a packet and the new plan the thread for the
later ones. Two threads have separate streams to a partition.

**Fix:** Every change of the prefixes judges the held packets again. The thread that reads a flow holds its packets, and
hands them off like the later ones.

**Test:** `ForwarderTest.KeepsTheOrderOfAFlowWhenAnExpiredPlanAcceptsItsHeldPackets` and
`GatewayWorkerTest.HeldPacketsUseTheThreadOfTheLaterPacketsOfTheirFlow`. Both fail without the fix.

**Rerun:** The finder's script is lost. `address_plan_test.py` passes on real processes, but does not force the order.

**Cost:** Without a lease, a gateway with several threads parses each packet twice. `received` now includes the packets
that a full queue between threads drops.
