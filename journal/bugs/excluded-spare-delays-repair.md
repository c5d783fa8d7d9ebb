# A group lacks a replica for 60 s beside a healthy store node

**Found by** the simulator, with seed 310036715 at f1d1579.

**Cause.** The controller excludes a node whose repair stalls for 60 s, if another node could take its position. It kept the
exclusion when that other node was gone.

**Fix.** Exclusions end while fewer candidates are left than a group has replicas.

**Test.** `LinkHealthTest.ExcludedSpareIsUsedOnceNoOtherIsLeft`.

**Cost.** None.
