# Five replicas go from 2-2-1 to 3-1-1

**Found by** an independent model-run test of the control plane.

**Symptom.** After racks restarted in turn, one rack had three of five replicas, beside spares in the others.

**Cause.** A set exchanged only its first duplicate, and only for a domain that it lacked.

**Fix.** The [one rule](two-replicas-on-one-host.md) counts replicas per domain.

**Test.** `HostPlacementTest.FiveReplicasReturnToTwoTwoOneAfterEachRackRestarts`. The original script passes on real
processes.

**Cost.** One more copy of a replica after such a restart.
