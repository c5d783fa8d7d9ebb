# A partition stayed halted although the old build ran as a spare

- **Found by:** an independent model-run test of rolling upgrades.
- **Symptom:** A spare of the new build had replaced the last old instance. The operator started the old program again, and the partitions
  stayed halted. `status` said only that the function was not deterministic.
- **Cause:** The controller offered a halted partition only instances that had loaded the segment, and a spare has loaded none.
- **Fix:** The leader reports each segment's lost build, and the alarm names it. The controller loads that segment on one instance of that build.
- **Test:** `UpgradeTest.HaltEndsWhenTheOldBuildReturnsAsSpares`.
- **Cost:** One field in a leader's report. The spare then belongs to that segment, as after a scale-in.
