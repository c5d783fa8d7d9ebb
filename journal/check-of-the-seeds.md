# The simulator seeds of 0.2.0

These ran on 29cb2a75. None gave a wrong result.

| Seeds | From | Area | Over a time limit of a partial fault | No convergence |
| --- | --- | --- | --- | --- |
| 22,000 | 452,000,000 | Disks, limited links, chain changes, several builds | 9 | 0 |
| 8,000 | 302,000,000 | Chain changes, several builds | 8 | 0 |
| 5,000 | 402,000,000 | The same with disks | 5 | 1 |
| 6,000 | 502,000,000 | Power cuts | 0 | 0 |
| 4,000 | 202,000,000 | Hosts and racks | 0 | 0 |
| 4,000 | 2,000,000 | The basic faults | 1 | 0 |
| 1,024 | 1 | `mixed_version_test` | 0 | 0 |

**Seed 402001904 never converged.** Two hosts had a stand-in of one build. A stand-in that has been stopped counts as alive until its timeout, so the controller chose it as the reserve,
which restarted it and stopped the other, in turns. 88935291 asks the host whether it still runs the stand-in. Those 5,000 seeds then ran again, with only the five late ones.

**Only one of the 23 late seeds was read.** In 452001422 the warm standby had [another build](bugs/cut-build-has-no-stand-in.md).
