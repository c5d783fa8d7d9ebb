# In an upgrade, a partition waits for as long as its build's instances are cut off

**Found by** the simulator: 22 of [23 late seeds](../check-of-the-seeds.md) were from the ranges with several builds. Seven recent ones still repeated, and all had a warm standby of another build.

**Cause.** Only the logged build may replay a batch.

- The controller counted an instance that was cut off from the store nodes as a reserve of its build, because it still reported. So it started no stand-in, and assigned instances of the other build (307000089, 308001261, 427001792).
- A cluster with one failure domain had no reserve at all (408001764, 425000302, 452001422, 458001010).

**Fix.** If all instances of a partition's build are cut off from it, the controller assigns another one, or starts a stand-in under an instance that is not cut off. With one domain, the reserve is a second process there.

**The oracle was wrong.** It took any assigned instance for a standby, and no stand-in. It now counts the assigned instances of the logged build, stand-ins included. So a fault that precedes the start of a reserve has the controller's 5 s
instead of 1 s, and one that a stand-in can cover has 1 s.

**Tests.** `UpgradeTest.FurtherStandInStartsIfEveryInstanceOfABuildIsCutOff` and `FailoverBetweenBuildsInOneDomainTakesAtMostOneSecond`. All seven seeds pass.

**Cost.** During an upgrade, a cluster with one domain runs a stand-in for each build that has a single instance.

**What remains.** Three of 6,000 seeds from 302,000,000 and 452,000,000 were late, and none of them is traced. In 302000241, large packets were dropped on the links of two segments, and the second was not avoided within 1 s.
302002008 and 452001056 exceed the 200 ms that apply from 2 s after a fault. The first hands over only then, perhaps at an edge's first packet, which `PartialFaultKnownIssueTest` forces.
Later changes of the protocol have changed the meaning of all three seeds.
