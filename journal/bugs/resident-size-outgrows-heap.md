# The resident size grows while the heap is flat

**Found by** a 10-minute benchmark without faults: the store nodes' resident size rose by 22%, with constant heaps. The
soak test would have passed it, because da72787 had raised its limit from 5% to 25%.

**Cause.** The packet thread's arena had no decay. jemalloc merges small free extents only in the decay, and does not
split an undecayed extent for a request of under 1/64 of its size. So each range of sizes kept its own peak: 64 MiB of
2,000-byte buffers after 64 MiB of larger ones took 143 MB. That this caused the 22% is not shown: that run had 4 million
flows, and was not repeated.

**Fix.** Free extents decay after 1 s. The arena has no hook that releases pages, so they stay resident. The soak's
limit is 5% again.

**Test.** `PrefaultedHeapTest.BacklogReusesFreedBuffersOfAnotherSize` and `SoakTest.RejectsResidentGrowthOfATenth`.

**Rerun.** A soak of 10 minutes on two CPUs (100,000 flows, 100,000 packets/s, seed 2701, about 200 faults) passed the
limit before and after the fix, once each. It shows no gain: the store nodes peaked at 816 MB before, and 847 MB after.

**Cost.** The decay runs in the packet thread; its time was not measured. The heap still never shrinks, so one large
backlog late in a soak can fail it.
