# Where the delay after a fault goes

All figures are from `mobile` as deployed, with 4 million flows on 32 vCPUs of an AMD EPYC, built by `scripts/build`. A temporary patch logged each late
period of a partition, each handler of over 2.5 ms, and each verdict, election and switch, on one clock.

## Timelines at 2.9 Mpps

| Fault | Longest delays, ms | Where they went |
| --- | --- | --- |
| A store node's restart | 173, 80, 150, 62, 454 | The new process prefaulted its heap for 1.1 s on its event loop's CPU, which a generator thread shares. The kills themselves cost 17 to 29 ms |
| An instance's kill and restart | 20, 16, 16, 20, 23 | In the longest, an instance that had a third partition ran handlers of up to 10 ms for 340 ms |
| A host of nine is cut off | 82, 98, 86, 74, 98 | 54 to 61 ms until the verdict, 1 to 17 until the election, 5 to 22 until an instance with a backlog named its position, and 7 to 22 for the first batch |
| A host of nine is killed and restarted | 47, 182, 41 | In the second, most partitions waited 0.7 s after the restart of a shard's node, which shares its CPU with the other two |
| Three moves of 20% | At most 12 | The second before the first move had 13, because the host stopped vCPUs for 7 ms |

## Changes

- **The timeout ends on time.** A peer's last answer follows a heartbeat, and silence was checked only at heartbeats, so 50 ms took 60.
- **The heap is prefaulted before the event loop is pinned.** A `sched_yield` for each huge page did not help: the first row above has it.

## Ten faults of each kind at 3.2 Mpps

The longest delay in ms, in the fault's first second, and from then until the next fault. No packet was lost.

| Fault | First second | Afterwards |
| --- | --- | --- |
| Store node, killed for 1 s | 65 19 13 15 16 16 16 14 14 13 | **1216 1111 2714** 16 24 15 17 33 21 17 |
| Instance, killed for 1 s | 8 8 8 18 13 18 20 9 13 24 | 19 15 23 13 20 28 14 16 31 45 |
| Host of nine, cut off | 76 70 101 78 80 69 83 80 78 85 | 7 to 16 |
| Move of 20% | 11 8 16 13 10 6 6 7 7 10 | 6 to 16 |

The seconds after a move are as late as the move's own, so this machine cannot show 10 ms.

**The three delays above a second are unexplained, and worse than before the change.** They were the first three restarts on a new virtual machine, and the host
withheld 17 s of CPU time in that run, against 2 to 6 s in the later ones. The eleven restarts of the soak, later on the same machine, cost at most 49 ms. My guess is memory that the host has never
backed. The new node's prefault now shares a CPU with the other nodes' prefault threads, which have a low priority, so a node that loads a snapshot may touch such pages itself.

A soak of 220 s at that rate was verified and lost nothing. Of its 72 faults, a pause of a third of the nodes cost up to 1,096 ms, an instance's restart up to 255, withheld commits up to 116,
and every other kind at most 77. Two thirds of the nodes cannot carry 70% of the highest rate. The run was too short for a verdict on memory.

## A backlog lowers the capacity

After a trial at 5.5 Mpps, two at 3.8 had delays of 1.4 and 3.9 s, and the generator's polls took up to 24 ms. Once a partition has a backlog, all its packets pass the edge's fair
queue. On a busy machine the generator then needed about 1,800 ns per packet instead of 1,100 to 1,200, on the CPU that it shares with a leader. That may be why searches fail
after an overload. The balancer also moved a partition during the trial before, when one instance was saturated, so that suspect remains.

## After the heap included a repair

These runs had the prefault of b36db33b, as a temporary patch, on a quiet machine; [the cause](prefaulted-heap.md#a-repair-outgrew-the-heap) has the comparison. They precede
[the dilation of time](starved-nodes.md), which applies only to descheduled nodes. Each was verified, and lost no packet. Ten faults of each kind, and a soak at this rate, were not repeated.

| Fault | Rate, Mpps | Longest delay of each, ms |
| --- | --- | --- |
| A partition's store node, killed for 1 s | 3.2 | 39, 32, 20 |
| A shard's store node, killed for 1 s | 3.2 | 55 |
| An instance, killed for 100 ms | 3.2 | 50 |
| A host of nine, killed for 1 s; cut off | 3.2 | 77, 77; 95, 96, 82 |
| A third of the nodes, paused for 800, 400 and 800 ms | 3.2 | 103, 105, 91 |
| A move of 20% | 3.2 | 8 |
| A store node, killed for 1 s | 4.0 | 81, 37 |
| An instance, killed for 1 s | 4.0 | 393, 1,302 |

The pauses of a third cost a tenth of the soak's 1,096 ms, so that may also have been untouched memory.
At 4.0 Mpps, 80% of the highest rate, two instances each gain a third partition, which by arithmetic needs 120% of a CPU. The second such backlog was still 737 ms after 6 s. A longer outage at that
rate would fill the edge's queue. More partitions per instance would spread it further, at [a cost in the highest rate](spreading-failures.md#batches).
