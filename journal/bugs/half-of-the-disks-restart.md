# Two sets of directories restart one generation

**Found by** reading the [rule for source voters](old-nodes-restart-earlier-history.md), and then shown in the simulator.

**Symptom.** After a second power cut with etcd lost, an earlier history restarted, and confirmed changes were gone. No collector that had seen them was back.

| Way | Cause | Fix |
| --- | --- | --- |
| A group of two voters restarts from one disk, and moves to spares | Either disk has every change, so each could restart the group | The three directories that it had restarted from remain its source voters, and a restart needs two of them. Without that record, and with four voters, it needs a strict majority |
| Three of five replicas are back | Two flushes confirm, so the third directory could keep its old image | The single voter promotes its learners only once a majority of the replicas has flushed |
| The power fails during a joint membership | The incoming voters' disks showed it, and the outgoing voters' did not, so each set had a majority | The image names the outgoing voters. If a majority of them has the membership, the incoming voters are the source; if half lack it, the outgoing ones are; otherwise the group waits |
| etcd is lost while the group has its single voter | The record of the source voters was only in etcd | The last image with several members names them. Without one, the group waits |

| Other option for two voters | Verdict |
| --- | --- |
| Always need both disks | With three nodes, a second cut that brings back another two would stop the group, against R2 |
| Only the first voter restarts alone | The same, for one of the three pairs |
| Keep the missing node as a dead voter | Raft promotes only learners that answer, and its directory has no image of the generation |
| Count an emptied directory | A node that the group has left has no image either |

**Test.** In `PowerCutTest`: `OneOfTwoVotersConfirmsNothingThatTheOtherCouldUndo`, `IncomingVotersConfirmNothingThatTheOutgoingOnesCouldUndo`, `ThreeOfFiveVotersConfirmOnlyOnceAllHaveReplacedTheirImages` and `SingleVoterNeedsTheSourceVotersAlsoWithoutEtcd`.
`AnyTwoOfThreeDirectoriesRestartAGroupOfTwoVoters` shows that R2 still holds.

**Cost.** A group of two voters that loses one directory, with the third still missing, needs `recover`. So does a `recover` that is interrupted together with the loss of etcd.
A cut in the milliseconds of a joint membership needs the outgoing voters' disks too.
