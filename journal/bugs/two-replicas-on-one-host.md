# While a rack is drained, one host gets two replicas of a group

**Found by** an independent model-run test of the control plane.

**Symptom.** With three racks of two hosts and one rack drained, one host's restart cost 10 of 37 groups their
majority.

**Cause.** Placement compared only domains. Once one had to be used twice, hosts were ignored. The simulator had one
store node per host, and no oracle for placement.

**Fix.** `FailureRisk` ranks hosts and domains together. It is convex, so a greedy choice is optimal. A set releases
each member that is in no best placement, takes only spares that are, and otherwise gets a substitute.

**What failed.** The new seeds found a further fault: a member that returned before the plan dropped its substitute
gave a group four voters, two on one host.

**Test.** `HostPlacementTest.NoHostOrDomainHasAnAvoidableMajorityWhileNodesComeAndGo`,
`ControlPlaneTest.DrainOfARackLeavesNoHostWithTwoReplicas`. The original script passes on real processes.

**Cost.** Spares that could form a set only by sharing a host stay spares. Substitutes hold more state than other
nodes.
