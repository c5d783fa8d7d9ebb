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

## The gateway

The training ran no gateway, so its code had counts of 0, and the compiler optimized it for size. The script now also sends `mobile` through a VXLAN gateway between two loopback addresses, which needs no privilege.
AF_XDP needs root and stays untrained. For such code the profile is now sparse: a function that it omits is compiled as in a release build. `FlowOrderBuffer`'s method, for example, has 830 B of code in a release build, 435 with counts of 0, and 930 now.

Two gateways, each with its cluster and routers, ran at the same time on two busy CPUs, at 25,000 packets/s. Only the modules `gateway` and `edge` of 4a32e421 were sure to have the new profile. The samples are of `perf`, for 14 s.

| Seed | The gateway's ns per packet, before and after | Samples in its own code | In the kernel and libraries |
| --- | --- | --- | --- |
| 4 | 6,804 to 6,482 | 3,376 to 2,989 | 6,715 to 6,639 |
| 5 | 6,366 to 6,256 | 3,279 to 3,032 | 6,550 to 6,518 |
| 6 | 6,771 to 6,537 | 3,332 to 2,981 | 6,294 to 6,316 |

That is 10% of its own code and 3% of the process, for about 40 s more training. The effect on AF_XDP was not measured.

| Not kept; all roles of simultaneous `mobile` clusters, against PGO alone | Result of each run |
| --- | --- |
| ThinLTO, with the new training | 4.2 and 1.1% less with flushes every 8 ms; 6.6% less and 1.8% more every 2 ms. The SDK would need a third build |
| That, with hot code up to 99.9% of the counts, no optimization for size, and cold blocks in their own section | 1.6 and 2.7% less, every 2 ms |

In the first two of those runs, PGO alone took 9.8 and 10.4% less than a release build.
