# Leaderships pile up on one-core hosts

**Found by** independent model-run tests on 60 one-core machines with one partition per host.

**Symptom.** Some hosts led two or three partitions and fell 30 s behind, while others led none. With `--no-load-balancing` the same machines carried 0.8 Mpps.

**Causes.**
- The balancer judged a host by its store node's busy time, which was a third of the core's load. It moved leaders to hosts that were "27% busy" and had no room.
- A host whose partition was led elsewhere looked idle, and was given another one.
- A host with an ordinary 25 to 40% of stolen time always had a penalty, and got its partition back only by chance. One with 60% got it back whenever its successor looked worse for a moment.
- An instance was left for a remote standby although its leader, on the same CPU, was as slow. That adds two crossings of the network for every packet.

Recordings of the 42 hosts showed that stolen time is steadier than [the first model](leaders-move-without-a-fault.md) assumed, and grows with a host's load: most stayed at 10 to 25%, and three at 45 to 70% for minutes.

**Fix.** A store node on a machine with one CPU reports its host's idle time, in protocol 8, and the balancer uses that. A node that awaits a partition is no target. Work returns despite a penalty if the node, when it last had
that work, lost under 2.5 times the usual share and under 45%. An instance must also be much slower than its leader. With one CPU, a handover always needs a factor of two.

The usual share first counted no node for over 25%. With 303 nodes on three CPUs, that allowed about 20 handovers a second, so the bound is now 25 points above the best node.

A later run showed one more cause. A saturated host stamped a sixth of its partition's packets, so the partition looked light, and moved to a host that was 67% busy. A target must now have room for a typical partition's rate.

**Test.** `BalancedClusterTest.GivesNoPartitionToAnIdleNodeWhoseOnlyCpuIsBusy` and `GivesNoPartitionToANodeThatAwaitsItsOwn`; `SteadyStolenTimeTest`; `ChooseExchangesTest.DoesNotTakeTheRateOfASaturatedBinForTheDemandOfItsItem`.

**Cost.** With one partition per one-core host, the balancer hardly ever relieves a slow one. An idle host of that kind can be over 10% busy, and then keeps the balancer's uneven counts.
