# The soak test

## Problem

Every fault test so far ran for seconds, on small tables or with one fault. Nothing showed that a
repair ends under 70% load, that memory stays flat, or that 6 billion packets can be verified.

All runs below were on 16 vCPUs that other builds and benchmarks shared, at a load average of 7 to 70.
A *slice* has 3 partitions on 6 store nodes at 750,000 packets/s, so each partition has the rate and
the table size that it has in the full cluster at 3 million.

## An option of `bench`, not a script

A script could write a fault schedule, but a schedule cannot wait for a repair, and a fixed gap either
risks a majority or hides slow repairs. The injector asks the controller instead. Its status can be
older than the last kill, so it counts only if it names exactly the running processes.

Restarts hide leaks, because a process would live for a few minutes. Host 0 is therefore never
restarted.

## What "flat" means

The first criterion was 5% for every series. The first run (seed 101, 10 minutes) failed it with a flat
heap: the stores held 1,612 and then 1,607 MB, but their resident sum went from 4,729 to 5,251 MB, and
moved between 4.6 and 6.0 GB. A node's heap never shrinks, so its resident size is the largest backlog
since its last restart. The limit for resident sizes was raised to 25% after that run. Allocated bytes,
which nodes now report, kept 5%.

## Repairs that did not end

In the first slice, one restarted store node took 39 s to repair, and a later repair took 31 s of
waiting. The cause was read from the code, and not traced: the leader kept 128 MiB of log for a follower
that fetches a snapshot, which is 0.6 s at this rate, and the snapshot had 140 MB. A background
transfer also pauses when its round trips are slow, which is when the nodes are busy. A transfer that
outlasts the log starts again.

| Option | Verdict |
| --- | --- |
| A larger log limit | Only moves the bound, and costs memory on every replica |
| A limit that grows with the snapshot | Sound, but up to twice the state in fresh pages during a repair. Not built |
| Count an entry whose packets were removed at its current size | Built. The limit lasts several times as long in the same memory |
| Let the log's growth set the transfer's pace | Built. The transfer ends within half the limit at any table size, if the link allows |

| Slice, seed 101, 100 s | Longest wait for a repair | Faults that fitted | Longest delay |
| --- | --- | --- | --- |
| Before, load average about 30 | 31.3 s | 15 | 1,566 ms |
| After, load average about 20 | 3.8 s | 30 | 364 ms |

The second binary also has thrifty replication, and the two changes were not measured separately.

## Waiting for balancing

A restart first waited until the controller had nothing left to do. In a starved slice (seed 106) that
took 99 s: load balancing moved three partitions in turn, and two of those steps took about 40 s each.
Why is not established; a follower gets at most 4 MiB of original entry size per round trip, which is
20 ms of traffic. A restart now waits only for replicas and standbys, so it can hit such a move.

## A pool that crept

In 12 minutes the rate limiter's heap went from 92 to 111 MB and the scan detector's from 470 to
486 MB, with constant tables. An instance kept 64 free batches whose buffers never shrink, so every
backlog left more large ones. The pool is now bounded by records. In the next run, of 10 minutes,
the two heaps went from 106 to 104 MB and from 481 to 476 MB.

The first of those runs was starved of CPUs, and fell 61 s behind. It caught up, lost nothing, and was verified with
209 faults.

## Verification

The profile is flat: the largest function has 5%, and the total is about 1.5 µs for each packet. The
gain had to come from the 20 of 32 cores that 12 partitions left idle. Reading, each function and
checking are now separate tasks of a partition.

One history of 39 million packets in 6 partitions, verified repeatedly in one process. The runs in
which other work took most of the CPUs (8.6 to 11.6 s) are in the CPU column only.

| Threads | Records per batch | Wall time | CPU time |
| --- | --- | --- | --- |
| 6, as many as before | 512 | 11.0 s | 64 s |
| 16 | 256 | 5.8 s | 73 s |
| 16 | 512 | 5.2, 5.0, 6.7, 5.6 s | 67, 63, 68, 62, 73 s |
| 16 | 2,048 | 4.4, 4.0, 4.3 s | 59, 66, 53, 62 s |
| 16 | 4,096 (chosen) | 3.7 s | 57, 50 s |

I expected a batch that fits the L2 cache and stays in one thread to win. It cannot stay: it waits at
two shards for the other partitions. Running one stage for 8 or 16 small batches in a row gained
nothing either (70 and 77 s of CPU time).

## The full run

30 minutes at 3.3 Mpps with 4 M flows, seed 1903, at 517d76a: verified and flat at the first attempt. The
verification of 5.96 billion packets took 345 s. Store memory levelled off at 576 B per live flow, of which
over half is ended UDP flows that await their timeout.

| Fault | Count | Median of the longest delay | Worst |
| --- | --- | --- | --- |
| Restart of an instance; of a store node | 104; 101 | 21; 28 ms | 1,373; 465 ms |
| Pause of an instance; of a store node; of a host | 46; 58; 19 | 71; 67; 134 ms | 183; 5,168; 524 ms |
| Cut-off of an instance; of a store node | 60; 47 | 71; 67 ms | 829; 317 ms |
| Move | 61 | 14 ms | 2,241 ms |

Every delay above a second fell into 105 to 135 s or 774 to 795 s. A build ran on the same machine during each
span. That is a coincidence in time, not a traced cause: the logs
show no election or switch that explains the 5 s, and no fault was injected for 16 s after it.

## A soak that failed

Seed 2110 at 3.6 Mpps, at 1416d5e, was verified without loss, but failed the memory test: `heap/store` went from
8.86 to 9.86 GB. It peaked at 10.5 GB during a backlog, and was 8.9 GB at the end, so it is not a leak.

The backlog lasted from 1,311 to 1,606 s, and reached 41.6 s. About 35 s before it, the balancer had moved partition 2 from a node
that was 82% busy to one of another set that was 31% busy and had a partition already. A host was then paused.
That node was 89% busy a minute later, and 99% when the balancer took the partition away again, two minutes after
the move. The backlog stopped growing about then. Why the first node had been at 82% is not known. A low-priority build shared the
controller's CPU in those minutes, and the host was noisy.

The balancer acts only on windows in which the cluster is converged, and a fault every 3 s leaves few. The stricter
rule in `stalls.md` made them rarer, so it may have slowed the correction.

## What was changed, and the same soak again

I first suspected a collapse under overload, since 99 million packets had been resent. Slices offered 4 Mpps showed none:
with the generator, one IDS instance or a store node as the limit, they still carried 1.85, 1.35 and 2.76 Mpps, the
first two about what they carried just above saturation. The failed run's percentiles suggest that about three partitions
were behind together. Its logs do not show why, so the cause is **not established**. Three defects that fit it were real, and
each now has a test that failed before:

| Defect | Change | Rejected |
| --- | --- | --- |
| A node at 82% doubled another node's rate | Below 85%, no target ends above both 1.4 times the mean rate and the source's rate | A cap of 60% on the target would stop all balancing in a busy cluster |
| Any instance's failure discarded the load windows of every role | A role is measured while the store nodes and that role have converged | Undoing a move at once needs state that a new controller lacks |
| `move --fraction` chose partitions without regard to their standbys, and suspends balancing. Three moves of 20% left 7 of 12 partitions on one of three instances | It chooses those that leave the counts most even | |

The third also makes the soak's moves easier to bear, because they use the same choice.

The soak then passed at e4c2f76, at the first attempt, with the same seed, rate and limits. The packets differ,
because a change of the generator's random draws was reverted. Nothing else ran on the machine except a `status` every 2 s,
and the host was quieter, so the gain cannot be credited to the changes alone.

| | Before | After |
| --- | --- | --- |
| Faults | 555 | 589 |
| Faults after which a packet waited over 300 ms | 149 | 11, of which 9 paused a third of the nodes |
| Longest delay | 41.6 s | 673 ms |
| Longest wait for a repair | 27.5 s | 8.1 s |
| Growth of the store nodes' heaps | 11% | 0.1% |
| Tables, per live flow and replica | 606 B | 435 B |
| Balancing moves; of them between replica sets | 25; 3 | 14; 0 |

Two things remain. The NAT's heaps grew by 2% in both runs with constant tables, and were level in the last ten
minutes of the second. And one heavy partition was swapped between two leaders ten times: the model takes its higher cost for a
slow machine, and each of the 14 restarts of the controller reset the backoff.

## A third seed

Seed 2111 passed at 64c98fe, at the first attempt, with the same rate and limits: 588 faults and no loss. Its tail was
worse than that of seed 2110. A packet waited over 300 ms after 18 faults instead of 11, and at most 996 ms instead of 673. That
delay followed the second of two restarts of store nodes, 4 s apart. The seed, the code and the host's load all differ,
and a restart no longer waits until the planned instances are active, so one run attributes nothing.
The balancer made no move, against 14. Earlier restarts may leave it too few converged windows; that is not checked.

## The rules as implemented at commit deb23283

`--soak --rate PPS --duration 30m` injects a seeded fault every 2 to 4 s: a kill with a restart, a pause or a
cut-off, each of 20 to 800 ms; a move of 20% of the partitions; or withheld commits. A restart waits for full
redundancy, and spares host 0, so that leaks show. The test fails unless each repair ends within 120 s and memory is flat.
