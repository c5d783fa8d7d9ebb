# An edge without etcd acted on an old address plan

**Found by:** independent model-run tests of the gateway, the controller and recorded traffic.

**Symptom:** After a reload added a pool, a gateway that could not read etcd dropped every reply to it, and their
subscribers were blocked as scanners. A RADIUS listener answered the Starts of a new prefix and discarded them.

**Cause:** Edges read the plan only from etcd. The controller waited 2.5 s and assumed that all had seen it.

**Fix:** The wait became a lease. Edges ask the voters of partition 0 for their document's revision, and fetch a newer
document from them. The controller counts the 2.5 s from the moment at which a majority of those voters have it. Without
a lease, a gateway holds the packets that its plan refuses, and a listener does not answer for them. Waiting for
acknowledgements was rejected: a dead gateway would block reloads. One gap remains: without a lease, a hairpinned packet
for a new pool address leaves on the outside.

**Test:** `address_plan_test.py` (both tests fail on 2b51db1), `DocumentFollowerTest`,
`ForwarderTest.HoldsWhatAnExpiredPlanRefusesUntilAPlanIsCurrent`.

**Rerun:** The reproducers for the gateway and the listener pass.

**Cost:** Two datagram types, and 15 small queries per second and edge. A reload of prefixes needs a majority of
partition 0. Up to 16 MiB per gateway thread without a lease.
