# A profile-guided build

**Problem.** A prototype had gained 6 to 11% of the functions' time from PGO and ThinLTO, trained without a cluster.

**Options.**

| Option | Verdict |
| --- | --- |
| Commit a profile | It is generated data that every change of a function outdates silently |
| Train in `scripts/build` | Doubles the time to a first demonstration, and to each test run |
| **A separate `scripts/optimize`, which the packages use** | Chosen |

The training runs a real cluster, so that store nodes and the edge get a profile too. Nodes end by `SIGKILL`, and so need the profiler's continuous mode.
My first attempt wrote only truncated profiles: that mode cannot record value profiles, and `-disable-vp` is needed in both passes. Indirect calls are therefore not promoted.

**Figures.** Busy ns per packet of instances, store nodes and generator together; `mobile` with unprotected links, 1 million flows, 2 Mpps, 32 vCPUs, commit 2607753.
Each row is one round, and the first two were disturbed.

| Withheld CPU time | Unity build | PGO | PGO and ThinLTO |
| --- | --- | --- | --- |
| 2.8 to 6.6% | 8,756 | 8,656 | 8,232 |
| 0.1 to 1.3% | 7,990 | 7,742 | 6,837 |
| Under 0.02% | 6,531 | 5,895 | 6,150 |

PGO gained 1 to 10%. ThinLTO's further gain is within the noise, and it would make the SDK's static libraries bitcode for one compiler version, so it is left out.
