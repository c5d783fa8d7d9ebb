# A fallback replica shares the domain of its leader

**Found by** one model-run test of 48 hosts, and then by reading.

**Symptom.** After four power losses and fallback replicas, one domain's cut left groups without a majority. That run
was not repeated, so this cause is likely and not proven.

**Cause.** A fallback node always replaced a follower, also if it was in the leader's domain.

**Fix.** It replaces the member whose exchange gives the least `FailureRisk`, which can be the planned leader.

**Test.** `ControlPlaneTest.FallbackReplicaSharesNoDomain`.

**Cost.** Such a group copies its state once more when the links work again.
