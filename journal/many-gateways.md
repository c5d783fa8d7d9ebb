# Many gateways in one batch

## Problem

A batch held the records of one edge, so a leader closed it whenever another gateway's frame arrived. A batch costs
some 20 messages whatever its size. Sixteen gateways may cost the cluster at most 20% more per packet than one.

The figures are the CPU time of all cluster processes, etcd included, in µs per packet. They come from
`scripts/gateway-load flows vxlan` with `GATEWAY_COUNT=16`, against one gateway with eight threads, on an otherwise
idle 32-core Zen 5 VM. The chain is only a NAT, so messages have a larger share than in a longer chain.

## Steps

One run each, at 1.2 Mpps. The commit before the first row was not measured at this rate.

| Step | One | Sixteen |
| --- | --- | --- |
| A stamp entry lists *runs* of several edges (1d6ddb2) | 4.21 | 6.61 |
| A gateway polls, and holds a small frame until the previous outcomes arrive (164c907) | 4.00 | 6.58 |
| The leader spaces shared batches by 500 µs, plus 25 µs per run (27b4267) | | 4.67 |

I expected the first step to be enough, and then blamed the datagrams, hence the second. The profile showed 29% in TCP
sends and 13% in UDP sends. One gateway spaces the batches with its flush interval. Frames of sixteen arrive at any time, and the
leader's own spacing is a fraction of the chain's latency, which is short in an idle cluster. The second step matters with the
third: all gateways get their outcomes together, and so each sends one frame per batch.

Six alternating pairs of 1 s, each with its own seed, at c97bd5a and ba13090:

| Rate | One | Sixteen | Increase | Median delay |
| --- | --- | --- | --- | --- |
| 1.2 Mpps | 3.84 to 4.06 | 4.43 to 4.76 | 21, 20, 12, 15, 17, 12% | 1.9 to 3.0 ms; 2.2 to 3.6 ms |
| 0.3 Mpps | 13.8 to 14.7 | 17.1 to 17.9 | 28, 19, 24, 20, 25, 24% | 1.1 to 1.4 ms; 1.7 to 1.9 ms |

So the price is about 0.7 ms of delay. A profile of the sixteen then showed etcd at 0.27 cores, 5% of the cluster: each gateway
opened a TLS connection every second. It now keeps one (0a7508b). That showed no gain: three more pairs at 4f5bd74 gave
19, 37 and 20% at 1.2 Mpps, and 18, 44 and 22% at 0.3. The second pair had an unusually cheap single gateway.

## Where the outcomes of a shared batch wait

| Option | Result |
| --- | --- |
| Keep the batch until every edge has acknowledged it | Rejected on paper. One edge that sends but does not receive fills the window at the rate of all |
| Count each run in the window, and share the batch's results | Rejected on paper. A run of one packet retains the deltas of 8,192, so the window no longer bounds memory |
| Each replica merges a run's actions into egress frames at the commit | Chosen. `merge_actions` on all replicas is 0.6 to 0.8% of the cluster's time, and snapshots no longer carry the deltas of unacknowledged batches |

Each run has its own stamp time, so `get_queueing_delay` still describes the packet's own edge.
