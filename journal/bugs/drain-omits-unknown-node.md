# After a controller restart, the drain of a domain omits a silent node

**Found by** an independent model-run test of the core.

**Symptom.** `drain` printed "safe to stop". The node then returned, and became a voter of every group.

**Cause.** The command resolved the domain to the nodes that the controller knew, and a new controller knows no silent
node.

**Fix.** The description keeps the domain with the revision of its drain, and each node reports the revision at which
it joined. Every earlier member is drained; a restarted node is not, as before. Cancelling the drain of one of the
domain's nodes ends this rule, and leaves the other known ones drained.

**Test.** `ControlPlaneTest.DrainOfADomainIncludesANodeThatTheControllerDoesNotKnow`.

**Cost.** One entry in the description per drained domain.
