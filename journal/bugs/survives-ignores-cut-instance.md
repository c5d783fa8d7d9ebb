# `Survives` counted an instance that no store node reached

**Found by** an independent model-run test that followed the manual on a deployment.

**Symptom.** "any host: yes", and no packet passed after the loss of the other instance's host.

**Cause.** Only the links among voters were checked.

**Fix.** After the loss of any one site, each group must keep an uncut link from a voter to an instance of each of its segments, or to a spare.

**Test.** `StatusJsonTest.SurvivesALossOnlyWithALinkToARemainingInstance`.

**Cost.** None.
