# One rule for overload

[Credits and reserved shares](overload-credits.md) have replaced the window and the weights of this design.

## Problem

Each gateway thread [guessed from delay](overload-detection.md) whether it saw a fault or load, with 31 constants and 1,300 lines. A wrong guess
in one direction lost a failover's packets, and in the other let a flood delay everyone. Through a real gateway, light users lost 9% and waited up
to 16 s. The reason for cost as the unit, and against equal shares, is in that entry and still holds.

## The two designs

**A, kept: a fair queue behind a credit window** (`src/edge/packet_scheduler.h`). The edge holds what exceeds a window of estimated work. It decides
only where packets wait; memory and a timeout decide what is dropped.

**B, commit 1bc382df: an admission fraction from the leader.** The leader steers one fraction by its commit rate and the age of its oldest batch,
and keeps it constant in a stall. Edges drop by rank, with A's classifier and weights. It does not use the instance's busy share, and it had one
round of tuning where A had six, so these figures overstate its faults.

Both ran the queue model of `tests/unit/edge/overload_model.h`: 70% load, and floods of 130%. The cells are the bystanders' lost packets.

| Case | A | B |
| --- | --- | --- |
| A flood of 100 subscribers | 0 | 0 |
| A flood through one of four edges | 0 | 82,809, including 97% of the downloads' packets |
| A stall of 300 ms during a flood | 0 | 37,858 |
| Five failovers, without a flood | 0 | 325 |
| A node at a tenth of its speed for 2 s | 0 | 105,226 |
| One subscriber with packets of 5 ms | 0 | 134,339 |
| A path with delays of 20 to 110 ms | 0 | 199,184 |

One fraction cannot say which edge has the flood, and any controller that drops must still tell a slow node from load.

Then both ran on a 32-vCPU machine, alternately, with three benchmarks and `scripts/gateway-tcp tun overload` at once, on eight CPUs each:
`bench --workload mobile --flows 250000 --partitions 1 --instances 2 --store-nodes 3 --threads 1 --rate 160000 --duration 6s`. All were verified.
The host withheld 39, 6 and 84 s of CPU time in A's runs, and 0, 40 and 114 s in B's. A is commit d01bd321.

| Overload | A: others' loss, % | A: p99, ms | B: loss, % | B: p99, ms |
| --- | --- | --- | --- | --- |
| `text`, 120,000/s | 0.10, 0, 0 | 430, 23, 122 | 0.72, 0.34, 5.2 | 80, 96, 64 |
| `zeros`, 300,000/s | 1.1, 0, 0.03 | 1,745, 54, 186 | 5.8, 0.72, 11 | 127, 37, 91 |
| `packets`, 1.2 million/s | 0, 0, 0 | 466, 15, 17 | 0.03, 0.05, 14 | 32, 48, 244 |
| TCP through a gateway, 24 x 100 connections | 0, 0, 0 | 309, 273, 365 | 31, 27, 30 | 1,434, 692, 1,018 |
| The same, 200 x 100 | 21, 6, 12 | 882, 319, 557 | 58, 70, 66 | 546, 846, 1,001 |

A loses far less, and is kept. It meets the targets (0.01%, 25 ms) only for `text` and `packets`, in its least disturbed run. Its costs:

- Subscribers above their share wait for seconds instead of losing packets. That includes bystanders with a large transfer, or any heavy one while
  the host withholds CPU time, and is probably A's tail above.
- A queued packet costs several hundred nanoseconds. The generator offered only 0.6 to 0.7 million of the 1.2 million `packets`; with B it offered all.
- **In both TCP cases the gateway's single thread was saturated,** and the TUN devices dropped 70,000 to 120,000 packets. A profile on a busy
  machine shows that thread running the senders' TCP code too. No queue behind the device can help there.

## What A needed

Each row was found in the model, by itself, unless it names a gateway.

| First attempt | Result | Now |
| --- | --- | --- |
| Always enforce the window | By calculation, fair queueing raises a stall's longest delay from T to T / (1 - u) | Enforce it after a surge, or once it has been full for 1 s. A stall of 200 ms delays by 200 ms |
| Count reported costs as load when they arrive | The catch-up after a stall looked like a surge: 282 ms | They only scale the sent load |
| Release the whole window at once | One batch, and 91% of the capacity. The model's batching changed in the same step | Pacing: 100% |
| Window = highest rate sample x horizon | The edge with the flood took the share of three others, which waited 1.1 s | A smoothed rate, plus each edge's earlier load |
| Take the delay of every drain as the unloaded delay | Edges measured each other's queues, 7 ms instead of 0.75, and one starved the rest | Drains at the same second of the partition's clock, and only a delay near the horizon counts |
| Learn weights up to the backlog's start | A flood earned a weight of about 3 in its first 20 ms | Samples count after 200 ms without a backlog |
| Twice the weights | After a loss of capacity light users waited 2.5 s | Weights as they were, and a head start of 50 us |
| Date outcomes at the thread's wake-up | A saturated gateway estimated up to three CPUs of delivery | They count at the next poll |
| A timeout of 10 s of service | An 8 s stall lost 43,542 packets while it drained | The time to drain a stall does not count |
| Learn flows' owners from one outcome in 64, and blame a sweep's sender | A sweep with a server's address cost that server's clients 13% | Up to 50,000 outcomes/s, and blame the pair of addresses |

A wrong guess: that the head start made heavy bystanders wait 139 ms when a flood moves to other subscribers. Halving it gave 129 ms. The newcomers
first catch up with the service that the others have had since the backlog began.

## Inherent limits

- **A sudden costly flood.** Take two histories with the same packets, where only the rules differ, so that the packets cost 1 us or 20 ms. The edge
  has the same input until the first outcome. If it sent few of them meanwhile, it would limit every cheap burst to those few per round trip. So the
  bound is a window of packets times their cost: 153 ms in the model for new flows of 10 ms each. Only a function's own limit per packet lowers it.
- **A download that starts during a flood** and a flooder that starts late send the same packets. Both get one share.
- **A forged sweep and a new inbound flow** to the same address are both a first packet from an unknown sender, until the NAT has seen it. This
  holds for an edge without the NAT's table. That an edge forgets idle flows is no inherent limit, but a bound on its memory and time.

**Independent model-run [review](review-of-the-speed-work.md):** checked; the first two proofs hold. The third is **no inherent limit** for unmapped ports, because the NAT could tell the edge its mappings (`PacketSchedulerKnownIssueTest`).

## Real TCP

`scripts/gateway-tcp tun speed` ran only on a busy machine, with five CPUs. One download reached 3.3 Gbit/s with shared CPUs, and 0.7 to 2.0 in busier
runs. Twenty raised the light users' median round trip from 1.1 to 37 ms, against a target of 5 ms more. A trace showed the window rarely full, and 15
to 30 ms per iteration of the gateway's loop: the queue is in the kernel, and the thread is the bottleneck. It now reads up to four batches per
poll, to move the queue behind the classifier. The machine's noise hid the effect; later runs had 39 to 69 ms.

## The cost without an overload

The shedder parsed every outcome for a Bloom filter. Now a packet costs two additions, and at most 50,000 outcomes per second and partition are parsed,
beside the sample. UDP checksums, which the edge verifies before it omits a payload, no longer parse the packet twice more. Neither gain was
measured by itself. In a profile on a busy machine the largest remaining costs were the first read of each record at its outcome, copies, and checksums.

## The former limits again

The [review](review-of-the-speed-work.md#overload) listed four weaker assertions and a forged sweep. Each row is from the model, and each test has its former limit.

| Case | Cause | Rule | Result |
| --- | --- | --- | --- |
| Recovery within 1 s | The flood's queue outlasted it | A flow that has overflowed times out after 0.5 s | 1 ms of delay after 1 s |
| 3.7% late when a flood moves | The earliest start stayed at 0 until the burst credit had built up | It advances at half the virtual time meanwhile. The train credit is the same cost for each weight | 0.7%; at most 34 ms instead of 139 |
| 1,076 ms after a loss of capacity | One second in the order of arrival left a backlog of 0.9 s at the spare capacity | An overload enforces the window after 250 ms | Under 700 ms |
| Replies at 1% of the capacity | They had the share of a light subscriber | A flow's first small inbound packet goes first, within 25% of the delivered cost and 1% of the time | None is lost |
| A forged sweep | The edge did not know the mappings | The NAT's drop reports the mapped ports among 512. Packets that waited when a report's packet left, and whose port is closed, are dropped | No loss, also for a port that opens later |
| A stall of over 1 s changed the limiter's verdicts | Flows took turns in its backlog | Only a backlog that forms while the partition delivers is an overload. Any other leaves in the order of arrival | The longest delay after 8 s is 8 s instead of 15 |

The [reserved shares](reattach.md#the-reserved-share) make none of these causes of drops unnecessary. Without the timeout of 0.5 s, others still wait 13 ms instead of 2 a second after a flood.
Without the reports, a sweep costs a newly opened port a packet, since both are in one account. A lagging thread loses packets before any queue.

What failed or was rejected:

- Classifying a sweep by cached reports alone. A port that another gateway's packet has just opened would count as closed, and its reply would be lost. The time of the report decides instead.
- A larger train credit for the loss of capacity. By calculation, 100 flooders would then hold a download for 60 ms.
- Any gap of 50 ms as a stall. Costly packets cause such gaps, and a flood of them then left in the order of arrival. The delivered cost is now subtracted.
- The replies' priority exposed an older fault: cheap new flows lowered their owner's estimate, and earned it refunds, although another account had paid. Its costly packets then delayed others by 770 ms.
- At 1% of the capacity the window took the slow partition for a long path, and multiplied the former rate by the new horizon: 8 s of work. It now forgets that rate.
  A path that does become 150 ms slow therefore delays packets by 2.5 s instead of 1.3.
