# `Survives` ignores failed disks and links

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one full disk it said "any host: yes", and the loss of a host stopped all traffic.

**Cause.** It counted running voters.

**Fix.** For each lost site, one remaining voter must reach a majority whose disks work. An idle instance with an error is no spare.

**Test.** `StatusJsonTest.SurvivesALossOnlyWithAConnectedMajorityOfWorkingDisks`.

**Cost.** None.
