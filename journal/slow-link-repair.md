# A repair on a slow link

## Problem

In the [fourth check](independent-check.md#fourth-check), with every store node limited to 50 Mbit/s, a
repair took 18 s and delayed packets by up to 9.7 s. That run's status samples and logs show more:

- During the repair, one node led five partitions, with 1,470 packets/s, and two shards. The leaders did
  not change between that node's takeover and the repair's last seconds.
- All partitions together never had more than 1,240 uncommitted packets, so the backlog was outside them.
- Partition 0 committed about 200 packets/s, of 440 that were due.

## Cause

A snapshot's receiver repeated a request after 100, 300, 700 and 1,500 ms, and each repeat brought another copy
of the 256 KiB part. A part takes 42 ms at 50 Mbit/s, so with three transfers from one leader, a reply that
is only queued is always late. The copies delay the next part, which is repeated more often. After 2 s the
transfer is abandoned, and starts again behind the same queue. This congestion collapse outlasts the
load: in one run, the link stayed full for over 20 s after the last packet was due.

The pause between parts was meant to leave three quarters of the link, but it was capped at 50 ms. That held
only while a part took under 21 ms.

A packet passes its leader's link several times, so the full queue raised the median time in the cluster to
150 to 200 ms. The replayer turns that into seconds. It holds a partition until each reply's outbound packet
has its outcome, so a partition's rate falls as the latency rises, and delay counts from the due time. Of a
delay of 21.8 s, about 21.6 s passed before the packet was sent. A gateway does not hold replies.

## Experiment

Each of 11 store nodes had a network namespace, with `tc qdisc add ... tbf rate 50mbit burst 64k latency 500ms`
on both ends of its veth pair, and an MTU of 60,000. The chain and the capture were generated with the check's
seed, 41: 18 partitions and three instances per function. Load balancing was off. A scratch build sent the
first 720,000 packets unpaced and the next 225,000 at 5,000 packets/s, and logged each snapshot part and each
packet's send time. A node with 9 groups was killed 6 s after the limit began. Another of its set was paused
for 1 s, 2.6 s later, which by itself stops those groups for that second. The snapshots had 15 MB in all. The
32-core machine was shared, at a load of 40 to 400, and the median latency without a fault varied from 1 to 70 ms.

Old and new runs alternated:

| Limit | Code | Longest delay, s | Worst median of 3 s, s | Repeated parts, MB | Crash to last replacement, s |
| --- | --- | --- | --- | --- | --- |
| 50 Mbit/s | Old | 2.3, 2.2, 1.7 | 0.92, 0.87, 0.71 | 18, 17, 22 | 7.0, 7.3, 7.0 |
| | New | 1.5, 2.1, 1.4 | 0.16, 0.21, 0.19 | 0.2, 0.5, 0.7 | 5.2, 4.6, 6.1 |
| | Old, no spare | 1.3 | 0.09 | | |
| 30 Mbit/s | Old | 26.7, 21.8, 10.0 | 1.5, 1.5, 1.5 | 294, 233, 66 | Over 122, over 117, 28 |
| | New | 2.3, 2.1, 2.1 | 1.1, 1.0, 1.0 | 1.4, 0.9, 0.8 | 9.6, 9.3, 8.9 |
| | Old, no spare | 1.3 | 0.31 | | |
| 30 Mbit/s, no pause | Old | 7.2 | 0.24 | 72 | 29 |
| | New | 1.4 | 0.23 | 0 | 8.0 |
| None; the pause follows the repair | Old | 0.2 | 0.04 | 0 | 0.8 |
| | New | 0.3 | 0.05 | 0 | 0.8 |

**The 9.7 s was reproduced at 30 Mbit/s, not at 50.** The check's machines probably had less headroom than
these namespaces: one node led five partitions instead of three, and the limit alone doubled their median
delay. That run logged no parts, so its attribution to this cause is an inference.

## Wrong guesses

- **Plain overload.** Without a spare, a leader of three partitions and 930 packets/s sent 15 Mbit/s and
  received 15. That is 2.1 kB sent for each packet of 410 bytes, since batches are tiny at this rate: 5.6 Mbit/s
  of Raft, 4.8 of batches for instances, 1.2 of deltas, 1.2 of events, and 2.5 of headers, heartbeats and the
  rest. Five partitions would need about 24 Mbit/s. The other 26 carry 15 MB in under 5 s.
- **False elections.** The runs that collapsed logged three failovers, as the crash alone does.
- **Resends by the edge.** At most 224 packets in a run.
- **The queue's depth, or the MTU.** At 50 Mbit/s, the longest delay was 1.5 s with a queue of 100 ms, 2.7 s
  with one of 500 ms, and 2.5 s with that queue and an MTU of 60,000 instead of 1,500.

## Options

The machine's noise hid the differences, so the options were compared in the simulator, in the setup of
`SlowLinkTest`: six partitions, 8.5 MB of snapshots, and one queue for each store node's messages. Its edge
holds no replies. Each cell has the median and the longest delay during the repair in ms, and its duration.

| Option | 50 Mbit/s | 25 Mbit/s | 10 Mbit/s | Unlimited, round trip of 20 to 40 ms |
| --- | --- | --- | --- | --- |
| Old | 46, 450; 1.1 s | 1,286, 3,006; 4.3 s | 12,497, 28,255; over 30 s | 1.2 s |
| Answer a repeat with one page | 46, 450; 1.1 s | 664, 1,442; 2.2 s | 6,262, 7,560; 10.8 s | 1.2 s |
| A timeout of 1 s | 46, 450; 1.1 s | 537, 1,158; 2.0 s | 3,907, 4,641; 7.7 s | 1.2 s |
| Pauses of up to 500 ms | 13, 173; 1.8 s | 15, 752; 4.2 s | 1,214, 29,561; over 30 s | 1.5 s |
| **That timeout and those pauses** | 13, 173; 1.8 s | 22, 290; 3.8 s | 3,469, 4,101; 7.0 s | 1.5 s |
| All three, and parts of 32 to 256 KiB by the queueing delay | 11, 123; 1.9 s | 17, 266; 3.9 s | 127, 559; 10.8 s | 2.2 s |

With seeds 2 and 3 at 25 Mbit/s, the median fell from 1,420 and 1,346 ms to 11 and 8 ms.

The chosen option changes two constants, for background transfers only, and nothing while a part takes under
21 ms and no reply is lost. Adaptive parts are much better only at 10 Mbit/s. They mistake jitter for a queue, and
with real processes they were no better: 2.7 s against 2.1 s at 30 Mbit/s, and 3.6 s against 2.9 s at 25, in one
run each. They were a scratch change, and are not committed.

## Costs and limits

- A background reply that is lost with its connection costs 1 s instead of 100 ms.
- If packets start to wait for a background transfer, its current pause can last 500 ms instead of 50.
- In the simulator, the repair ends at 8 Mbit/s, but not within 30 s at 7.
- The longer pause would have added up to 500 ms to a failover whose standby is still loading. The leader's probe now
  ends that pause: `StandbyEndsItsPauseWhenTheActiveInstanceDies`.
- Urgent transfers, such as a client's reading of the state, keep the timeout of 100 ms, and so still repeat
  parts on a slow link.
- `PausesOnlyInTheBackground` expected the old cap. It now expects 258 ms, and has a case for the new cap.
