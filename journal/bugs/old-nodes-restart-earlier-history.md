# Former store nodes restart an earlier history

**Found by** reading the restart, and then shown on real processes by an independent model-run test.

**Symptom.** A group restarted on A, lost B and C, and moved to two spares. After a second power cut etcd was empty, and only B and C returned. They restarted the earlier generation, and a confirmed change of owner was lost.

**Cause.** A membership changes only once a quorum of the old voters has flushed that. A restart skipped this rule: its single voter could add any nodes.

**Fix.** The description records the source image's voters (`restart_sources`). While the group has its single voter, the next voters are only the holders of those directories, and a majority of them.
So the first confirmation follows the replacement of a majority of the old images. The record outlasts a second restart from the single voter's image.

| Other option | Verdict |
| --- | --- |
| Mark the old images before the restart | A change of the disk format, and a description from the disks cannot tell whether its origin was activated later |
| Without etcd, wait for all disks | Against R2, and an old etcd looks intact |
| Add any node with an older image | A long-replaced node would count, and a group of two voters could wait for ever |

**Test.** In `PowerCutTest`: `RestartConfirmsNothingThatItsSourceVotersCouldUndo`, `SecondRestartFromTheSingleVoterStillNeedsTheSourceVoters`, `RestartContinuesOnceASourceVoterReturns` and `RecoverEndsTheWaitForSourceVoters`.
They replace the first script, whose set-up needed the confirmation that is now withheld.

**Cost.** If a majority of the directories fails during a restart, spares no longer help: the group is `lost` until one returns, or until `recover`. A restart writes the description once more, and a group whose plan has other nodes moves twice.

The rule needs protocol 8. A [later fix](half-of-the-disks-restart.md) extended it to two voters, five replicas and a lost record.
