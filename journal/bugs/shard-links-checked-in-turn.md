# A partial fault delays packets by over 1 s

**Found by** the simulator. The old seeds (91204279, 91601972 and others) have changed their meaning, so 8,000 new ones ran
only a partial fault at f1d1579. Five exceeded 1 s, by up to 0.4 s.

**Cause.** Only an instance that had the batches checked its links to the shards. A later segment or a standby began its
300 ms of detection after the previous failover or handover had ended.

**Fix.** When an edge waits, or another link to an instance fails, the leader sends a full-size probe to all the partition's
instances. Each then checks its links to all shards. With the first trigger alone, the longest delay of those seeds was 885 ms.

**The oracle** has its first limits again: 200 ms after a failover, also at a first use, and 1 s at 3 s after a heal. They
caused no failure in 3,262 seeds with a partial fault each.

**What failed.** On a network with a normal delay of 160 ms, a loss of large packets still cost about 1.1 s: a
partition and then a shard hand over. Repeating the instances' full-size probes did not help. The second trigger
saved 180 ms there.

Shorter waits did not reach 1 s either. The four slow seeds of the test took 1,025 to 1,183 ms. Without the 100 ms before a handover they took
1,011 to 1,142 ms, and 1,024 to 1,080 ms if a blocked stream was also declared 50 ms sooner. Probing all instances as soon as one link is
backlogged changed nothing in 40 seeds. Detection takes about 600 ms there, and the backlog the rest.

In a rolling upgrade, the wait for a lost build adds to this. Of 700 seeds with a partial fault, three builds and a slow network, 7 exceeded
a limit, whether that wait was 700 or 550 ms.

**Test.** `PartialFaultTest.ShardLeadersOfSeveralSegmentsCutFromAllInstances`. `RecoveryLimitTest` bounds the slow
network, and a load at which no protocol could meet the 3 s.

**Cost.** After such a probe, standbys also send heartbeats to the shards' leaders, for 500 ms.
