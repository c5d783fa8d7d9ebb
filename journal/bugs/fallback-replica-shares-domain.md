# A fallback replica shares the domain of its leader

**Found by** one model-run test of 48 hosts, and reproduced by an independent one of the core.

**Symptom.** After fallback replicas, one domain's loss left groups without a majority. The run of 48 hosts was not
repeated.

**Cause.** A fallback node always replaced a follower, also if it was in the leader's domain.

**Fix.** It replaces the member whose exchange gives the least `FailureRisk`, which can be the planned leader.

**Test.** `ControlPlaneTest.FallbackReplicaSharesNoDomain`. The original script passes on real processes.

**Cost.** Such a group copies its state once more when the links work again.
