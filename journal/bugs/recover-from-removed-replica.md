# `recover` restores a replica that was replaced long before

**Found by** an independent model-run test of the control plane.

**Symptom.** It said that it loses "the last packets", and restored state that was over 30 s old.

**Cause.** Any replica counted as a survivor. A replaced one cannot know that it is one.

**Fix.** The description lists the store nodes that were replaced while they were silent. Their replicas count only
with `--accept-outdated-state`. A member that was only silent is still the best there is, and `recover` says for how
long the group ran without it, if the same controller saw that.

**Test.** `ControllerTest.RecoveryUsesAReplacedReplicaOnlyOnRequest` and
`StatusShowsForHowLongAGroupRanWithoutItsSurvivor`. The original script passes on real processes.

**Cost.** One more revision after each such repair.
