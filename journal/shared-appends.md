# Stamps that share their append with a commit

## Problem

A one-core host pays [77 µs for each IP packet](time-breakdown-through-gateways.md). Once the edges spaced their frames, TCP was about 60% of a host's packets in `scripts/gateway-rehearsal`.
`ss` showed why: a batch's stamp and its commit each took an append and an acknowledgement, although a new batch closed more often than once per round trip. Each host leads one partition and
answers for another, so that is eight segments per batch.

## Options

The pacer closes a batch every *T*. To hold each commit for the next stamp halves the messages and adds *T*/2 on average, and so does an interval of 2*T*. Only a batch that closes
**when a commit leaves anyway** gains more than it waits. So a commit closes the open batch from *a* × *T* on, and while an earlier batch has no commit, the timer waits until *b* × *T*.

These are single runs with 6 hosts and 30,000 packets/s. The packets are the median host's, in and out, per second; delays are the median edge's.

| Round trips; edges | *a*, *b* | IP packets | p50, p99, ms |
| --- | --- | --- | --- |
| 2 to 4 ms; 3 | Before | 6,474 | 13, 23 |
| | Control: no commit closes a batch, *b* = 1.4 | 5,165 | 15, 24 |
| | 0.5, 1.25 | 5,327 | 14, 23 |
| | 0.75, 1.5 | 4,608 | 14, 23 |
| | **0.5, 2** | 4,017 | 14, 23 |
| 8 to 16 ms; 6, with flushes of 20 ms | Before | 2,641 | 58, 111 |
| | 0.75, 1.5 | 2,244 | 61, 118 |
| | 0.5, 1.5 | 2,248 | 61, 116 |

The control shows that a longer interval explains only half of the gain, and costs more delay.

## Gain and cost

Three pairs of the first kind then ran at the same time, with seeds 1 to 3, on a busy machine. No packet was lost or wrong.

| | Before | After |
| --- | --- | --- |
| IP packets per host and second | 5,250; 5,845; 5,308 | 3,631; 3,779; 3,736 |
| Packets on its loopback, mostly between the leader and its instance | 715; 834; 770 | 561; 576; 561 |
| p50, ms | 16; 15; 16 | 16; 16; 16 |
| p99, ms | 29; 25; 27 | 33; 28; 28 |

That is 30 to 35% fewer packets, for up to 4 ms of the p99. The rehearsal's hosts are not short of CPU time, so it shows the whole cost in delay and none of the gain. **It was not measured by itself on separate machines.**
During a stall, batches close half as often. With a host's power loss, two pairs had longest delays of 155 and 161 ms against 153 and 149, and lost nothing.

On one machine, a loaded generator's frames are further apart than 2*T*, so nothing changes: at 0.5 Mpps on three leaders both builds had 10,806 batches. At 60,000 packets/s the p99 was 0.72 and 0.78 ms against 0.86 and 0.90.
[An earlier attempt](thrifty-replication.md#tried-with-it) lost there at 5.2 Mpps. This one has not run at that rate.

`MessageLoadTest.PipelinedStampsShareTheirAppendsWithCommits` counts the acknowledgements.
