# Holding only the packets that depend on a flush

## The problem

[The release gate](durability.md) held all output of a partition from each durable change until a quorum had flushed it. A site has thousands of such changes per second, so the gate
never opened. The new workload `sessions` shows it: with flushes of 5 ms, other subscribers' packets took 25 ms at the median with 3 partitions, and 246 ms with 12, of which 201 were at the gate.

## What depends on a change

Answers and events still wait for every earlier change. For packets, R1 needs only the lease. The rule is wider, so that no packet leaves under a plan or an owner that a power cut can undo:
**a packet waits for each unflushed change, up to its own batch, that names its subscriber.**

- A disk has a prefix of the log. So a packet that waits for its lease also waits for the release of the block's previous one, and no packet waits for a deletion or a timer.
- Functions read each other's changes only through packets, which have one subscriber in all of them. An inbound packet counts with every destination that it has on its way.
- A shard's changes are flushed before the batch commits, as before.
- Where the dependents are unknown, all packets wait: for a function that names no hosts, a reload, a recovery, a registration, and the entries of earlier terms.
- A bystander's packet can now leave after a change that a cut undoes. Its own lease is on the disks, and look-ups after an image's last write were already undetermined.

| Who finds the packets | Verdict |
| --- | --- |
| The runtime, by tracking reads of rows | A pool's counter or a plan's would taint every packet, and each look-up would pay |
| The instance, with an action per packet | Its results are deterministic, so it cannot know what is flushed. It would need a replicated table of recent changes |
| The leader | It would parse each packet again, and outcomes would leave its stream out of order |
| **The edge, from hosts that the function names** | Chosen. It has the packet and its translation, and the stream stays in order |

The edge acknowledges no held packet. So the leader's window bounds them, its delay reports cover them, a new leader sends their frames again, and an expired session or a new generation drops them.
The gateway's order of refused packets assumes outcomes in order, so a refused or resumed packet holds all later ones while any is held.

`LeaseOracle` compares each translated packet that leaves in the simulator with the flushed files and the archive. Without the NAT's call for a new lease, 13 of 16 seeds failed; with it 1,000 passed.

## The disk's thread

It flushed each group's file twice, one file after the other, so an answer waited for up to two rounds of all files. Now the files of a round are flushed concurrently.
The disk threads then took about 5% of the CPU time of `sessions`, so fewer writes per flush were not tried.

## The limiter's shard

Each plan is copied to a shard, for ICMP errors that another partition polices. That table is durable, so its reply, and the batch, waited for a flush.

| Option | Verdict |
| --- | --- |
| Hold only the replies to the partition that made the change | Built. It helps with rare changes; with 1,700 per second the others' p99 was still 283 ms |
| Reply at once, and let the answer wait for the shard | A shard could lose an operation that the partition has committed, so it needs a repair anyway |
| A volatile table, published again after a recovery | No partition learns of a shard's restart, and a survivor would keep erased plans |
| **A provisional row at once, and the durable one every 10 s** | Chosen. The partition's durable table of pending changes is the repair. The p99 fell from 283 to 5.8 ms |

## Measurements

All ran on 4 vCPUs of a machine that builds shared, with release builds, and alternated with 290a17b4. For `sessions` that commit had the new workload's code. Every run of `sessions` and `reattach` was verified.
A run is *starved* if its instances were busy for over 1.2 times their CPU time. **No run had 32 cores.** Cells are p50, p99 and the longest delay, in ms.

`sessions` had 50,000 packets/s, 100,000 flows, 3 partitions and flushes of 5 ms, for 10 s.

| | 290a17b4: others | RADIUS | New: others | RADIUS |
| --- | --- | --- | --- | --- |
| Without plans | 24.8, 32.5, 45 | 26, 33, 44 | 1.6, 4.9, 20 | 18, 26, 50 |
| | 24.5, 32.9, 83 | 25, 33, 84 | 2.0, 5.6, 16 | 19, 25, 37 |
| | 24.8, 33.3, 47 | 26, 34, 46 | Starved: 13.6, 206, 860 | 31, 137, 200 |
| With plans, all starved | 134, 2,349, 4,670 | 103, 238, 320 | 16, 110, 143 | 35, 127, 166 |
| | 105, 914, 2,183 | 99, 214, 277 | 12, 156, 503 | 34, 902, 1,003 |
| | 183, 1,778, 2,347 | 116, 1,435, 1,542 | 64, 1,661, 8,300; 11,377 packets lost | 58, 240, 305 |

The gate's own p99 is now about 10 µs. The rest is the CPU: the 9,000 new flows per second keep 2.6 of the 4 vCPUs busy. In single starved runs, the others' median was 143 ms with the old gate,
24 with held packets, and 20 with concurrent flushes too; that of RADIUS was 115, 68 and 36.

`reattach` had 6,000 returns in 20 s, 30,000 packets/s, and one of four hosts killed. No run lost a packet. `plans` offered 2,000 changes per second for 5 s; the API, its client and the collector shared one vCPU.

| Load average | `reattach`, others: 290a17b4 | New | `plans`, per second and traffic's p99: 290a17b4 | New |
| --- | --- | --- | --- | --- |
| About 140 | 5.6, 495, 6,992 | 4.2, 81, 324 | 831; 207 | 1,421; 50 |
| 78 to 114 | 3.5, 69, 1,682 | 3.1, 12.5, 41 | 806; 250 | 1,333; 39 |
| About 60 | 2.2, 71, 927 | 4.3, 62, 139 | 1,795; 47 | 1,988; 30 |
| Earlier, less starved | 1.4, 9.0, 40 | 2.8, 13.2, 53 | 1,972; 37 | 1,991; 12 |

The new builds also have other changes of that day, among them the frame spacing, so only the gate's phase isolates this one.

## Costs, and what remains

- While any change is unflushed, the edge looks up one or two addresses per packet. The generator's CPU time in `sessions` rose from 2.9–3.2 s to 3.3–3.8 s, with smaller batches too.
- A packet that waits gets the flush with the next frame, or after at most the delay of feedback.
- The returning subscribers of the benchmark get their replies when the first packet has its outcome, before it has left. Those replies are held too.
- A RADIUS answer still takes 3.6 flushes: the round in progress, and the frames and the header of its own.
- On 32 cores, `bench` puts all disk threads on the CPU of the controller and the RADIUS client. That no longer delays bystanders, but limits the answers.
